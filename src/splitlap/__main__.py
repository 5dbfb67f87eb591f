import sys

from splitlap.cli.main import main

sys.exit(main())

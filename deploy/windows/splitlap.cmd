@"%~dp0python\python.exe" -m splitlap %*

# A page for the office's manager

## The problem

Joining took six `sudo` commands, and all that an office then saw was a log of losses. A small law
office has nobody who would type them.

## One copy of each rule

| way | why it lost, or won |
|---|---|
| Call the client's functions in the page's process | torch and the model would stay in a process that runs for months, a pause could not break off a reader, and a kill for memory would take the page too. |
| Run the commands and parse what they print | Every reworded line would break it, and the names and passages are not printed whole. |
| **Run the commands, and listen** | `client/news.py` has what they find out as values. `cli/errand.py` is `main` with one listener, which writes them to a pipe. With no listener, nothing is made. |

The page imports no torch. Options go to a command on its standard input, since an exclusion may be
a client's name and `ps` shows a command line to every user.

Consent is the one thing that the page does itself, with `give_consent`. `accept` asks the servers
for the job and agrees to whatever they then say, which need not be what the manager read.

Werkzeug parses and builds the messages, waitress serves them, and Jinja escapes. Flask would add
sessions and a router for 21 addresses, and Werkzeug's own server is not meant for use.

## Keeping others out

| threat | answer | what lost |
|---|---|---|
| Another user connects to the port | A secret in each address, new at each start | A cookie goes to every port of 127.0.0.1, so a visit to another user's server would hand it over. |
| Another user reads the browser's command line | The browser is given a private file that leads on | |
| Another user takes the port while the page is down | The old secret is then worthless, and the port is new each time | A fixed port would allow bookmarks, and a false page behind them. |
| A site whose name leads to loopback | The secret, and the `Host` header | A random `*.localhost` name also leads to `::1`, where another user can listen. |
| A site posts a form, or frames the page | The secret, `Origin`, and the policy's `frame-ancestors` | |

## What is left out

A pattern starts at the folder, so choosing the folder above would have made `/Sealed` match nothing
and taught the sealed files. The page keeps whole paths, and derives the patterns at each start.

A second reader then found three more ways to teach what the manager meant to keep out:

- The page's own example, `*privileged*`, left `Privileged advice.txt` in. A typed pattern now ignores case.
- The same folder by a link, or after a move, lost every exclusion. Each now carries over if the new folder has that name.
- Choosing another folder during a job went on teaching the old one. It now pauses, and rereads on carrying on.

With 50,000 files, a folder's list took 1 s, the check 88 s with real names kept, and a search of all the text 0.5 s.

## Starting it

On Linux the shortcut and the start at sign-in are two desktop entries, which only `--add-shortcut`
writes: a box with no desktop, or a trial, should be left as it was. No desktop has run them.

# Where the time goes at full size

## Question

The only run with 2 billion records took 873 µs of the nodes' CPU per write, ten times the cost on one machine, and missed the one-second bound. It recorded totals only.
Are the machines computing, sending, on disk or waiting, in which phase, and which of them finish last? One machine cannot answer that: the records need 2 TB of disk.

# A user's own data, models, optimizers and corrections

## The problem

A `Dataset`, a model object or an optimizer class in the Python API raised a bare `TypeError`. Nodes are other processes, and in a cluster other
organisations' machines, so an object cannot simply be handed to them.

## Options

None of these is a matter of speed, so only the chosen ones were built.

| for | option | verdict |
|---|---|---|
| Data and models | Pickle them to the nodes | No. A job would carry code, and could not resume without its program. |
| | **Write them into the run's folder** | Chosen. They then take the one path that files take, pseudonyms included. The folder is named by its digest, so other data is refused as any changed job is. |
| Optimizers | Publish the interface of our own rules | No. It has damping and phases that only SOAP needs, and nobody has an optimizer in that form. |
| | **Take any `torch.optim.Optimizer`** | Chosen. One instance for each matrix fits servers that own whole matrices. It runs at a rate of 1, so schedules, warm-up and short versions apply unchanged. |
| Naming | A dotted path in the job file | No. The operator could then have 400 offices import anything. |
| | **Entry points** | Chosen. A machine loads only what its owner installed for this purpose. |

A correction must be installed at the offices too, since whether it refreshes decides how tensor 2 is coded.

Two inputs would have been misread in silence, and are handled by name: a `DatasetDict` looks like two offices called `train` and `test`,
and iterating a data frame gives its columns' names.

# A lost `roster.json` locked the operator out

**Found by** the independent test of the operator's tools, after etcd's first members had been replaced.

**Cause.** The file was said to be made again from the registry, but it alone knew where the registry and the servers were.

**Fix.** It is written twice, and either copy restores the other. Putting the addresses in `cluster.json` would rewrite the file of the root key at every change, and would still lose the record of the servers' certificates.

**Test.** `test_a_folder_without_its_roster_file_asks_the_servers_where_etcd_has_gone`.

**Cost.** One more small file. With both gone, the folder needs its backup or `recover --etcd`.

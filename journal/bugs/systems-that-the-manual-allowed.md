# Three systems that the manual allowed did not work

**Found by** the independent test of installations.

| system | cause | fix | test |
|---|---|---|---|
| conda-forge's Python started no node | It is built without `os.memfd_create` | The C library's call | `test_a_python_without_memfd_create_can_load_its_keys` |
| SQLite before 3.35 gave a syntax error | Swaps and leases need `RETURNING` to be one statement | It is refused with the cause, and still does not work | `test_an_sqlite_that_is_too_old_is_refused_with_the_cause` |
| A box without AVX2 made other text, and was refused | torch's eight-bit engine there rounds otherwise | The kernel's arithmetic in plain doubles | `test_a_processor_without_avx2_gives_the_same_whatever_engine_torch_has_there` |

**Cost.** Without AVX2 the detector multiplies in double precision, which was not timed. A snapshot that 0.3.0 made on such a box cannot be made again.

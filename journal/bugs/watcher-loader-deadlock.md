# A watcher's callback deadlocked with a loader on another runtime

**Found by** a language model that tested the library.

**Symptom.** `on_pod` called `Loader::check_domain`, and both I/O threads stopped for good.

**Cause.** The callback waited for the loader's thread, which waited for the watcher's in `has_lease`.

**Fix.** The queries that a loader makes read the watcher's view under a mutex, which is never held during
a callback. `report_pod` no longer waits.

**Test.** `CallbackTest.SubscriberMayCallALoaderOnAnotherRuntime`.

**Cost.** An uncontended lock for each query and each tracker message.

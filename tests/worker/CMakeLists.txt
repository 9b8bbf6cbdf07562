polder_add_tests(worker_tests polder_worker polder_channel polder_protocol Threads::Threads)
target_sources(worker_tests PRIVATE hub.cpp)

polder_add_tests(worker_tests polder_worker polder_channel polder_protocol Threads::Threads)
target_sources(worker_tests PRIVATE hub.cpp)

add_executable(forgetful forgetful.cpp)
target_link_libraries(forgetful PRIVATE polder::polder)

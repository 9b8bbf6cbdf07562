polder_add_tests(worker_tests polder_worker polder_channel polder_protocol Threads::Threads)
target_sources(worker_tests PRIVATE hub.cpp)

add_executable(forgetful forgetful.cpp)
target_link_libraries(forgetful PRIVATE polder::polder)

add_executable(timekeeper timekeeper.cpp)
target_link_libraries(timekeeper PRIVATE polder::polder)

add_executable(printing_sum printing_sum.c)
target_link_libraries(printing_sum PRIVATE polder::c)

add_executable(drawn_reader drawn_reader.cpp)
target_link_libraries(drawn_reader PRIVATE polder::polder)

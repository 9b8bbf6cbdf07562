polder_add_tests(launch_tests polder_cli)

add_executable(ticker ticker.cpp)
target_link_libraries(ticker PRIVATE polder::polder)

add_executable(scribe scribe.cpp)
target_link_libraries(scribe PRIVATE polder::polder)

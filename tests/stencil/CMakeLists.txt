polder_add_tests(stencil_tests polder_worker polder_channel polder_protocol Threads::Threads)
target_sources(stencil_tests PRIVATE ../worker/hub.cpp)
target_include_directories(stencil_tests PRIVATE ../worker)
target_compile_definitions(stencil_tests PRIVATE POLDER_STENCIL_TESTS="${CMAKE_CURRENT_SOURCE_DIR}")

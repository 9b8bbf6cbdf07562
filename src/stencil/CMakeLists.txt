# Part of the worker library, though it uses only the public core.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
target_sources(polder_worker PRIVATE ${sources})

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(polder_worker STATIC ${sources})
add_library(polder::polder ALIAS polder_worker)
target_include_directories(polder_worker PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_features(polder_worker PUBLIC cxx_std_20)
# A replay may land on another processor, so a program's results must not depend on fused
# multiply-add either.
target_compile_options(polder_worker INTERFACE -ffp-contract=off)
target_link_libraries(polder_worker PUBLIC polder_model PRIVATE polder_channel)

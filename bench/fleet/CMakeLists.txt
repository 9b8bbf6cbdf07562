add_executable(bench-fleet-model main.cpp fleet.cpp land.cpp machine.cpp played_core.cpp)
target_link_libraries(bench-fleet-model PRIVATE polder::polder CLI11::CLI11)

# polder-flood, whose stencil is declared through stretched.cpp.
add_executable(bench-stretched-flood stretched.cpp ${PROJECT_SOURCE_DIR}/apps/flood/main.cpp)
target_link_libraries(bench-stretched-flood PRIVATE $<TARGET_PROPERTY:polder-flood,LINK_LIBRARIES>)
set(declare "_ZN6polder4core7Stencil7declareERNS0_6WorkerESt17basic_string_viewIcSt11char_traitsIcEEmRKNS_3BoxILm3EEElRKNS_14StencilOptionsE")
target_compile_definitions(bench-stretched-flood PRIVATE SYMBOL_OF_DECLARE="${declare}")
target_link_options(bench-stretched-flood PRIVATE LINKER:--wrap=${declare})

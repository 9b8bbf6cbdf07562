#include "gis/gis.hpp"
#include "input/check.hpp"
#include "input/earlier_names.hpp"
#include "output/bulletins.hpp"
#include "output/result_files.hpp"
#include "output/staging.hpp"
#include "output/zarr_store.hpp"

extern "C" const flood::Gis flood_gis{flood::read_scenario,     flood::check_scenario,
                                      flood::prepare_folder,    flood::refuse_to_replace_inputs,
                                      flood::open_result_files, flood::open_bulletins,
                                      flood::describe_frames,   flood::pack_chunk,
                                      flood::unpack_chunk,      flood::require_earlier_names};

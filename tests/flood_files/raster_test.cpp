#include "input/raster.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstring>
#include <fstream>
#include <random>

#include "core/parallel.hpp"
#include "input/float_blocks.hpp"
#include "input/gap_filling.hpp"
#include "scratch_folder.hpp"

namespace flood {
namespace {

constexpr double kNan = std::numeric_limits<double>::quiet_NaN();

class Rasters : public ScratchFolder {
 protected:
  void write_tiff(const std::string& name, GDALDataType type, int side, std::vector<double> values,
                  CSLConstList options = nullptr) {
    start_gdal();
    const GDALDatasetUniquePtr tiff(GetGDALDriverManager()->GetDriverByName("GTiff")->Create(
        (folder_ / name).c_str(), side, side, 1, type, const_cast<char**>(options)));
    std::array<double, 6> transform{0, 1, 0, 0, 0, -1};
    tiff->SetGeoTransform(transform.data());
    ASSERT_EQ(tiff->GetRasterBand(1)->RasterIO(GF_Write, 0, 0, side, side, values.data(), side,
                                               side, GDT_Float64, 0, 0, nullptr),
              CE_None);
  }

  // Tiles that overlap, leave gaps and reach beyond it. `more` goes into its band.
  RasterFile write_mosaic(std::uint64_t seed, const std::string& more, int tiles = 5,
                          int rows = 40) {
    std::mt19937_64 draw(seed);
    const GDALDataType type =
        std::array{GDT_Float32, GDT_Float32, GDT_Float64, GDT_Int16, GDT_Byte}[draw() % 5];
    const std::array marks{-9999.0, 0.0, 255.0, -9999.9, -0x1.fffffep127, kNan};
    const double nodata = marks[draw() % marks.size()];
    std::string band = more;
    if (draw() % 4 != 0) band += fmt::format("<NoDataValue>{:.16g}</NoDataValue>", nodata);
    for (int tile = 0; tile < tiles; ++tile) {
      std::vector<double> values(400);
      for (double& value : values)
        value = draw() % 3 == 0 ? nodata : static_cast<double>(draw() % 999) / 7;
      if (draw() % 10 == 0)
        values[draw() % 400] = std::array{nodata * (1 - 1e-7), kNan, -kNan}[draw() % 3];
      if (tile < 5) write_tiff(fmt::format("{}.tif", tile), type, 20, values);
      const bool is_complex = draw() % 4 != 0;
      const double hidden = draw() % 10 == 0 ? marks[draw() % marks.size()] : nodata;
      const std::array corner{static_cast<int>(draw() % 35) - 5,
                              static_cast<int>(draw() % (rows - 5)) - 5};
      band += fmt::format(
          R"(<{0}><SourceFilename relativeToVRT="1">{1}.tif</SourceFilename><SourceBand>1</SourceBand>
             <SrcRect xOff="1" yOff="2" xSize="19" ySize="17"/>
             <DstRect xOff="{2}" yOff="{3}" xSize="19" ySize="17"/>{4}</{0}>)",
          is_complex ? "ComplexSource" : "SimpleSource", tile % 5, corner[0], corner[1],
          is_complex ? fmt::format("<NODATA>{:.16g}</NODATA>", hidden) : "");
    }
    std::ofstream(folder_ / "all.vrt") << fmt::format(
        R"(<VRTDataset rasterXSize="40" rasterYSize="{}"><GeoTransform>0,1,0,0,0,-1</GeoTransform>
           <VRTRasterBand dataType="{}" band="1">{}</VRTRasterBand></VRTDataset>)",
        rows, GDALGetDataTypeName(type), band);
    return {folder_ / "all.vrt"};
  }
};

// Saves hold digests of those bits.
TEST_F(Rasters, AMosaicReadFromItsTilesHasTheBitsThatGdalGives) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    const auto read = [&](const std::string& more) {
      const Raster raster(write_mosaic(seed, more), Raster::Holds::kNumbers);
      return raster.read(raster.grid());
    };
    const std::vector<double> plain = read("");
    const std::vector<double> by_gdal =
        read("<CategoryNames><Category>a</Category></CategoryNames>");
    EXPECT_TRUE(
        std::ranges::equal(std::as_bytes(std::span(plain)), std::as_bytes(std::span(by_gdal))))
        << seed;
  }
}

TEST_F(Rasters, FloatsThatBypassLibtiffKeepTheirBits) {
  start_gdal();
  std::mt19937_64 draw(1);
  const auto one_of = [&](std::vector<const char*> all) { return all[draw() % all.size()]; };
  int bypassed = 0;
  for (int trial = 0; trial < 200; ++trial) {
    const int side = 17 + static_cast<int>(draw() % 90);
    const std::vector<const char*> options{"COMPRESS=DEFLATE",
                                           "BLOCKXSIZE=32",
                                           "BLOCKYSIZE=16",
                                           "SPARSE_OK=YES",
                                           one_of({"TILED=YES", "TILED=NO"}),
                                           one_of({"PREDICTOR=3", "PREDICTOR=3", "PREDICTOR=1"}),
                                           one_of({"ENDIANNESS=BIG", "ENDIANNESS=LITTLE"}),
                                           one_of({"NBITS=32", "NBITS=32", "NBITS=16"}),
                                           nullptr};
    std::vector<double> values(static_cast<std::size_t>(side) * side);
    for (double& value : std::span(values).subspan(draw() % values.size()))
      value = std::bit_cast<float>(static_cast<std::uint32_t>(draw()));
    write_tiff("0.tif", GDT_Float32, side, values, options.data());
    const auto read = [&](bool preloads) {
      const GDALDatasetUniquePtr tiff(GDALDataset::Open((folder_ / "0.tif").c_str()));
      const GIntBig cached = GDALGetCacheUsed64();
      if (preloads) FloatBlocks(*tiff).preload({3, 5, side, side});
      bypassed += GDALGetCacheUsed64() > cached ? 1 : 0;
      std::vector<std::uint32_t> bits(values.size());
      EXPECT_EQ(tiff->GetRasterBand(1)->RasterIO(GF_Read, 0, 0, side, side, bits.data(), side, side,
                                                 GDT_Float32, 0, 0, nullptr),
                CE_None);
      return bits;
    };
    ASSERT_EQ(read(true), read(false)) << trial;
  }
  EXPECT_GT(bypassed, 50);
}

TEST_F(Rasters, AWideMosaicThatIsOpenedInPartsHasTheBitsOfTheWhole) {
  constexpr Index kRows = 9000;
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    const RasterFile file = write_mosaic(seed, "", 600, kRows);
    std::ofstream(folder_ / "whole.vrt") << std::ifstream(file.path).rdbuf() << "<!-- -->";
    const auto size = std::filesystem::file_size(file.path);
    {
      const Raster wide(file, Raster::Holds::kNumbers);
      const Raster whole({folder_ / "whole.vrt"}, Raster::Holds::kNumbers);
      ASSERT_TRUE(wide.band().wide && !whole.band().wide);
      for (Index part = 0; part < 30; ++part) {
        const Index top = part * 2100 % kRows;
        const std::vector<double> one = wide.read({top, 0, top + 300, 40});
        const std::vector<double> other = whole.read({top, 0, top + 300, 40});
        EXPECT_EQ(std::memcmp(one.data(), other.data(), one.size() * sizeof(double)), 0) << seed;
      }
    }
    EXPECT_EQ(std::filesystem::file_size(file.path), size);
  }
}

TEST_F(Rasters, ACellOfAResampledOneIsTheSameInAnyWindow) {
  constexpr int kSide = 700;
  const std::array kernels{"nearest", "bilinear", "cubic", "lanczos", "average", "mode"};
  std::mt19937_64 draw(1);
  std::vector<double> values(std::size_t{kSide} * kSide);
  for (double& value : values) value = static_cast<double>(draw() % 999) / 7;
  write_tiff("0", GDT_Float64, kSide, values);
  const auto below = [&](Index end) { return static_cast<Index>(draw() % end); };
  for (int trial = 0; trial < 36; ++trial) {
    // Each layer resamples the one before, or lays it out as it is.
    Index side = kSide;
    const int layers = 1 + trial % 3;
    for (int layer = 1; layer <= layers; ++layer) {
      const Index own =
          layer == 3 ? side : std::array{side * 3 / 2, side / 2, 300 + below(600)}[below(3)];
      std::ofstream(folder_ / std::to_string(layer)) << fmt::format(
          R"(<VRTDataset rasterXSize="{0}" rasterYSize="{0}"><GeoTransform>0,1,0,0,0,-1</GeoTransform>
             <VRTRasterBand dataType="Float64" band="1"><SimpleSource resampling="{1}">
             <SourceFilename relativeToVRT="1">{2}</SourceFilename>
             <SrcRect xOff="0" yOff="0" xSize="{3}" ySize="{3}"/>
             <DstRect xOff="0" yOff="0" xSize="{0}" ySize="{0}"/>
             </SimpleSource></VRTRasterBand></VRTDataset>)",
          own, kernels[trial / 3 % kernels.size()], layer - 1, side);
      side = own;
    }
    const Raster raster({folder_ / std::to_string(layers)}, Raster::Holds::kNumbers);
    const Window rows = raster.grid().rows_between(20, 90);
    const std::vector<double> all = raster.read(rows);
    for (int part = 0; part < 5; ++part) {
      const Window corner = Window{0, 0, 1 + below(30), 1 + below(300)};
      const Window window = rows & corner.shifted(20 + below(70), below(side));
      std::vector<double> expected;
      for_each_cell(window, [&](Index row, Index column) {
        expected.push_back(*Plane<const double>{all.data(), rows}.at(row, column));
      });
      ASSERT_THAT(Raster(raster.file(), Raster::Holds::kNumbers).read(window),
                  testing::ElementsAreArray(expected))
          << trial;
    }
  }
}

TEST(Gaps, AreFilledAlikeInAnyWindow) {
  const Window grid{0, 0, 150, 300};
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 draw(seed);
    const auto below = [&](Index end) { return static_cast<Index>(draw() % end); };
    std::vector<double> heights(grid.size());
    for (double& height : heights) height = below(50) == 0 ? kNan : static_cast<double>(below(99));
    for (int seam = 0; seam < 8; ++seam) {
      const Spot from{below(150), below(300)};
      const Spot normal{below(3) == 0 ? 0 : below(21) - 10, 1 + below(10)};
      const Index width = 1 + below(100);
      for_each_cell(grid & from.cell().grown(20 + below(200)), [&](Index row, Index column) {
        if (std::abs((Spot{row, column} - from).dot(normal)) < width / 2)
          heights[row * grid.columns() + column] = kNan;
      });
    }
    const auto part_of = [&](const std::vector<double>& all, const Window& window) {
      std::vector<double> values;
      for_each_cell(window,
                    [&](Index y, Index x) { values.push_back(all[y * grid.columns() + x]); });
      return values;
    };
    const auto read = with_box_filled(
        with_seams_filled(std::bind_front(part_of, heights), grid, 10, {}), grid, {40, 40, 70, 90});
    const std::vector<double> all = read(grid);
    const auto is_gap = [](double height) { return std::isnan(height); };
    EXPECT_LT(std::ranges::count_if(all, is_gap) + 200, std::ranges::count_if(heights, is_gap));
    for (int part = 0; part < 40; ++part) {
      const Window window =
          grid & Window{0, 0, 1 + below(30), 1 + below(60)}.shifted(below(150), below(300));
      ASSERT_THAT(read(window),
                  testing::Pointwise(testing::NanSensitiveDoubleEq(), part_of(all, window)))
          << seed;
    }
  }
}

TEST_F(Rasters, AMosaicBehindALinkHasTheTilesOfItsOwnFolder) {
  const auto read = [](const RasterFile& file) {
    return Raster(file, Raster::Holds::kNumbers).read({0, 0, 1, 1}).front();
  };
  std::filesystem::create_directory(folder_ / "new");
  write_tiff("tile.tif", GDT_Float32, 1, {1});
  write_tiff("new/tile.tif", GDT_Float32, 1, {2});
  std::ofstream(folder_ / "new/all.vrt")
      << R"(<VRTDataset rasterXSize="1" rasterYSize="1"><GeoTransform>0,1,0,0,0,-1</GeoTransform>
            <VRTRasterBand dataType="Float32" band="1"><SimpleSource>
            <SourceFilename relativeToVRT="1">tile.tif</SourceFilename>
            <SrcRect xOff="0" yOff="0" xSize="1" ySize="1"/>
            <DstRect xOff="0" yOff="0" xSize="1" ySize="1"/>
            </SimpleSource></VRTRasterBand></VRTDataset>)";
  std::filesystem::create_symlink("new/all.vrt", folder_ / "all.vrt");
  EXPECT_EQ(read({folder_ / "all.vrt"}), 2);
}

TEST_F(Rasters, EachReadOfAMosaicThatLacksATileGivesAReason) {
  const RasterFile file = write_mosaic(1, "");
  std::filesystem::remove(folder_ / "2.tif");
  const Raster raster(file, Raster::Holds::kNumbers);
  for (int read = 0; read < 2; ++read) {
    EXPECT_THAT([&] { raster.read(raster.grid()); },
                testing::ThrowsMessage<InputError>(testing::ContainsRegex("cannot be read: .")));
  }
}

TEST_F(Rasters, ManyThreadsMayReadOne) {
  const Raster raster(write_mosaic(1, ""), Raster::Holds::kNumbers);
  const std::vector<double> all = raster.read(raster.grid());
  use_threads(4);
  in_parallel(4000, [&](std::size_t task) {
    const auto row = static_cast<Index>(task * 17 % 40);
    EXPECT_THAT(
        raster.read({row, 0, row + 1, 40}),
        testing::Pointwise(testing::NanSensitiveDoubleEq(),
                           std::vector(all.begin() + 40 * row, all.begin() + 40 * (row + 1))));
  });
  use_threads(1);
}

TEST_F(Rasters, AMarkIsFoundAlthoughItsCliffIsAtTheWindowsBorder) {
  std::vector<double> heights(1024, 20);
  std::fill_n(heights.begin(), 512, -999);
  write_tiff("dem.tif", GDT_Float32, 32, heights);
  const Raster raster({folder_ / "dem.tif"}, Raster::Holds::kHeights);
  EXPECT_THROW(raster.read({0, 0, 16, 32}), InputError);
}

}  // namespace
}  // namespace flood

#include "input/series_file.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "core/problem.hpp"
#include "scratch_folder.hpp"

namespace flood {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class ReadSeries : public ScratchFolder {
 protected:
  Series read(std::string_view text, const Quantity& quantity = kDischarge) {
    std::ofstream(folder_ / "series.csv") << text;
    file_.path = folder_ / "series.csv";
    return read_series(file_, quantity, 3600);
  }

  void expect_refusal(std::string_view text, const std::string& message,
                      const Quantity& quantity = kDischarge) {
    EXPECT_THAT([&] { read(text, quantity); }, ThrowsMessage<InputError>(HasSubstr(message)))
        << text;
  }

  void expect_hour(std::string_view text, double first = 1.5,
                   const Quantity& quantity = kDischarge) {
    Series series;
    ASSERT_NO_THROW(series = read(text, quantity)) << text;
    EXPECT_THAT(series.times, ElementsAre(0, 3600)) << text;
    EXPECT_NEAR(series.values[0], first, first * 1e-7) << text;
  }

  void start_at(const char* text) { file_.start = DateReader("", "").read(text, "", "start"); }

  void expect_line(std::string_view text, const std::string& line,
                   const Quantity& quantity = kDischarge) {
    expect_refusal(text,
                   fmt::format(R"(paste it: discharge = {{ file = "series.csv", {} }})", line),
                   quantity);
  }

  SeriesFile file_{.as_written = "series.csv", .key = "discharge"};
};

TEST_F(ReadSeries, ReadsEveryCommonSpelling) {
  for (const char* text : {
           "0,1.5\n3600,20",
           "time,discharge\n0,1.5\n3600,20\n",
           "time\tdischarge\n0\t1.5\n3600\t20\n",
           "  0   1.5 \n3600  20\n",
           "0, 1.5\n3600 , 20\n",
           "0,\t1.5\n3600,\t20\n",
           "Zeit;Abfluss\n0;1,5\n3600;20\n",
           "0\t1,5\n3600\t20\n",
           "\"0\",\"1,5\"\n\"3600\",\"20\"\n",
           "time,q\r\n0,1.5\r\n3600,20\r\n",
           "time,q\r0,1.5\r3600,20\r",
           "\uFEFF0,1.5\n3600,20\n",
           "\n0,1.5\n\n,\n  \n3600,20\n\n",
           "2007 flood at the weir\n\nTime (s),Flow (m3/s)\n0,1.5\n3600,20\n",
           "# measured\n0,1.5 # estimate\n3600,20\n",
           "time,q,,\n0,1.5,,\n3600,20,,\n",
           "time,q,remark\n0,1.5,checked\n3600,20,\n",
           "discharge,time\n1.5,0\n20,3600\n",
           "0 1,5\n3600 20",
           "sec,Q(t)\n0,1.5\n3600,20\n",
           "time,q,remark\n0,1.5,start; dry\n3600,20,end\n",
           "time,q,quality\n0,1.5,A\n3600,20,M\n",

           "Zeit;Abfluss M\xfchlbach [m\xb3/s]\n0;1,5\n3600;20\n",

           "t/s,Q/m3/s\n0,1.5\n3600,20\n",
           "time,flow (observed)\n0,1.5\n3600,20\n",
           "time_s,q_m3_s\n0,1.5\n3600,20\n",
           "# time (s), flow (cumecs)\n0 1.5\n3600 20\n",
           ",time,,q\n,0,,1.5\n,3600,,20\n",
           "time,station,q\n0,weir,1.5\n3600,weir,20\n",
           "0.0,+1.5\n3.6E+03,2e1\n",
           "sep=,\ntime,q\n-,-\n0,1.5\n3600,20\n",
       }) {
    const Series series = read(text);
    EXPECT_THAT(series.times, ElementsAre(0, 3600)) << text;
    EXPECT_THAT(series.values, ElementsAre(1.5, 20)) << text;
  }
}

TEST_F(ReadSeries, NamesTheLineOfAMistake) {
  expect_refusal("t,q\n0,1\n60,n/a\n3600,1", "series.csv:3: \"n/a\" is not a number");
  expect_refusal("t,q\n0,l.5\n3600,1", "series.csv:2: \"l.5\" is not a number");
  expect_refusal("0,1\n60,nan\n3600,1", "series.csv:2: \"nan\" is not a number");
  expect_refusal("0,1\n60,\n3600,1", "series.csv:2: this row has no discharge");
  expect_refusal("t,q,flag\n0,1,\n60,,255\n3600,1,", "series.csv:3: this row has no discharge");
  expect_refusal("t,q,flag\n0,,7\n3600,,7", "series.csv:2: this row has no discharge");
  expect_refusal("0\t1\t\n60\t\t255\n3600\t1\t", "series.csv:2: this row has no discharge");
  expect_refusal("0,1,5\n3600,1,5", "series.csv:1: more than one number");
  expect_refusal("0,1\n60,1,250\n3600,1", "series.csv:2: more than one number");
  expect_refusal("0,1\n60,-1\n3600,1", "series.csv:2: a discharge cannot be negative");
  expect_refusal("0,1\n60,1\n60,2\n3600,1", "series.csv:3: times must rise");
  expect_refusal("0,1\n3600,1\nTotal,2", "series.csv:3: \"Total\" is not a number");
}

TEST_F(ReadSeries, NamesWhatItCannotRead) {
  expect_refusal("", "the file is empty");
  expect_refusal("t,q\n0,1 l/s\n3600,2 l/s", R"(as a plain number, up to "3600,2 l/s")");
  expect_refusal("t,q\n0,#N/A\n60,1\n3600,2", "series.csv:2: \"#N/A\" is not a number");
  expect_refusal("2007-06-08 00:00,1\n2007-06-08 01:00,2", "must say when the run begins");
  expect_refusal("00:00,1\n01:00,2", "A clock time needs its date");
  expect_refusal("\xff\xfet", "UTF-16");
}

TEST_F(ReadSeries, TakesNoRowForACommentBecauseOfASpreadsheetsError) {
  for (const char* row : {"#REF!,50", "#VALUE!,50", "########,50"}) {
    expect_refusal(fmt::format("t,q\n0,1\n{}\n3600,2", row), "series.csv:3");
  }
  expect_hour("########\n# N/A, 7\nt (s),q (m3/s)\n0,1.5\n3600,2");
  file_.column = "flow";
  EXPECT_THAT(read("site,time,flow\na,0,1\n#N/A,60,50\na,3600,2").values, testing::SizeIs(3));
}

TEST_F(ReadSeries, JoinsNoRowsForTheirDittoMarks) {
  file_.column = "flow";
  for (const char* text : {"time flow remark\n0 1 wet\n60 2 \"\n120 3 \"\n3600 4 dry",
                           "time,flow,remark\n0,1,wet\n60,2,\"\n120,3,\",easing\n3600,4,dry"}) {
    EXPECT_THAT(read(text).values, testing::ElementsAre(1, 2, 3, 4)) << text;
  }
}

TEST_F(ReadSeries, DoesNotGuessBetweenThousandsAndDecimals) {
  expect_refusal("0\t1,250\n3600\t900", "thousands or decimals");
  expect_refusal("0;1.250\n3600;900", "thousands or decimals");
  expect_refusal("0\t1.250\n3600\t0,5", "thousands or decimals");
  EXPECT_EQ(read("0;1,250\n3600;0,5").values[0], 1.25);
  EXPECT_EQ(read("0,1.250\n3600,900").values[0], 1.25);
}

TEST_F(ReadSeries, MustCoverTheRun) {
  expect_refusal("60,1\n3600,1", "starts at 60 s");
  expect_refusal("0,1\n1800,0", "ends at 1800 s");
  expect_refusal("0,1\n1800,5", "ends at 1800 s", kRainRate);
  EXPECT_EQ(read("0,10\n1800,0", kRainRate).integral(0, 3600), 18000);
  EXPECT_EQ(read("-3600,0\n7200,3").at(0), 1);
}

TEST_F(ReadSeries, ConvertsAUnitThatALabelStates) {
  const std::string rows = "\n0,1\n3600,1";
  const double cfs = 0.3048 * 0.3048 * 0.3048;
  const std::vector<std::pair<std::string, double>> flows{{"cfs", cfs},
                                                          {"CFS", cfs},
                                                          {"kcfs", 1000 * cfs},
                                                          {"cusecs", cfs},
                                                          {"ft^3/s", cfs},
                                                          {"ft³/sec", cfs},
                                                          {"cubic feet per second", cfs},
                                                          {"cu. ft/s", cfs},
                                                          {"m3/h", 1. / 3600},
                                                          {"m³/day", 1. / 86400},
                                                          {"LPS", 1e-3},
                                                          {"litres/second", 1e-3},
                                                          {"L/S", 1e-3},
                                                          {"ML/d", 1000. / 86400},
                                                          {"1000 m3/s", 1000},
                                                          {"m³ s⁻¹", 1},
                                                          {"M3/S", 1},
                                                          {"m**3 s-1", 1},
                                                          {"in m3/s", 1}};
  for (const auto& [unit, size] : flows)
    expect_hour(fmt::format("time,flow ({}){}", unit, rows), size);
  const std::vector<std::pair<std::string, double>> levels{{"US survey foot", 1200. / 3937},
                                                           {"ftUS", 1200. / 3937},
                                                           {"ftNAVD88", 0.3048},
                                                           {"centimetres", 0.01},
                                                           {"dm", 0.1},
                                                           {"in", 0.0254},
                                                           {"m", 1},
                                                           {"mAOD", 1},
                                                           {"m a.s.l.", 1},
                                                           {"m ü. NN", 1},
                                                           {"cm+NAP", 0.01},
                                                           {"metres above datum", 1}};
  for (const auto& [unit, size] : levels)
    expect_hour(fmt::format("t,h [{}]{}", unit, rows), size, kLevel);
  const std::vector<std::pair<std::string, double>> rates{
      {"mm/day", 1. / 24}, {"in/hr", 25.4}, {"m/s", 3.6e6}, {"mm/15min", 4}, {"mm per 5 min", 12}};
  for (const auto& [unit, size] : rates)
    expect_hour(fmt::format("t,rain ({}){}", unit, rows), size, kRainRate);

  expect_hour("time (s) flow (cfs)\n0 1\n3600 1", cfs);
  expect_hour("time,flow\ns,cfs" + rows, cfs);
  expect_hour("time,flow (mean) (cfs)" + rows, cfs);
  expect_hour("Units: cfs\n\ntime,q" + rows, cfs);
  expect_hour("0 1 cfs\n3600 1 cfs", cfs);
  expect_hour("time,value,unit\n0,1,l/s\n3600,1,l/s", 1e-3);
  expect_hour("# time (h), rain (mm/h)\n0 1\n1 1", 1, kRainRate);
  expect_hour("minutes,q\n0,1\n60,1", 1);
  expect_hour("q,time [h]\n2,0\n2,1", 2);
  for (const char* header : {"t,rain in mm/h", "time_s,mm_per_hour", "time,mm h-1", "t,i_mmh"}) {
    expect_hour(header + rows, 1, kRainRate);
  }
  for (const char* header : {"t,h", "t,level in m", "Zeit,Pegel", "t,Water Level"}) {
    expect_hour(header + rows, 1, kLevel);
  }
}

TEST_F(ReadSeries, AsksAboutAUnitThatIsUnknownOrUncertain) {
  const std::string rows = "\n0,1\n3600,1";
  const std::string ask = "State the unit in the scenario";
  for (const char* header :
       {"time,flow_cfs", "time,flow_l_s", "time,FlowLPS", "time,q in litres per second",
        "time,Q MGD", "time,q (MGD)", "time,q (Sekundenliter)", "time,q (m3/s x 1000)",
        "time,q (m3)", "time,q (m)", "time,q_Tm3/d", "time,rain_mm/h", "time_h,q",
        "time in hours,q", "time (weekdays),q", "# Discharge, cubic feet per second\ntime,q",
        "# times in minutes"}) {
    expect_refusal(header + rows, ask);
  }
  for (const char* header : {"t,flow/cfs", "t/min,q", "t,Q / l/s", "t,QCFS", "t,flow, cfs"}) {
    expect_refusal(header + rows, ask);
  }
  for (const char* label : {"Q_ls", "Qls", "Q_LS", "flow_lsec", "q_lmin", "q_m3hr", "q_ft3sec"}) {
    expect_refusal(std::string("t,") + label + rows, ask);
  }
  expect_refusal("t,cumulative rain" + rows, "a running total", kRainRate);
  expect_refusal("t,h (m below ground)" + rows, "to count downwards", kLevel);
  for (const char* header : {"t,stage_ft", "t,level ftNAVD88", "t,Foot Bridge"}) {
    expect_refusal(header + rows, ask, kLevel);
  }
  for (const char* header : {"t,rain (mm)", "t,rain_mm", "t,rain_in", "t,pr (kg m-2 s-1)"}) {
    expect_refusal(header + rows, ask, kRainRate);
  }
  expect_refusal("0,10\n0.25,30\n0.5,0", "time_unit", kRainRate);

  file_.unit = 2;
  file_.time_unit = 60;
  expect_hour("time (weekdays),q (Sekundenliter)\n0,1\n60,1", 2);
}

TEST_F(ReadSeries, RefusesMarksForMissingData) {
  for (const char* mark : {"-99", "999", "-9.99", "99.99", "-9999", "-32768", "-500"}) {
    expect_refusal(std::string("0,1\n900,") + mark + "\n3600,2", "series.csv:2: ", kLevel);
  }
  expect_refusal("0,351\n900,0\n3600,352", "series.csv:2: the level jumps", kLevel);
  expect_refusal("0,1\n900,1e20\n3600,2", "series.csv:2: 1e+20 is no discharge");
  expect_refusal("0,1\n900,6999\n3600,2", "series.csv:2: 6999 looks like a mark");
  expect_refusal("0,1\n900,9999\n3600,2", "series.csv:2: 9999 looks like a mark");
  expect_refusal("0,1\n900,999.9\n3600,0", "series.csv:2: 999.9 looks like a mark", kRainRate);
  EXPECT_EQ(read("0,998\n900,999\n3600,1000", kLevel).at(900), 999);
  EXPECT_EQ(read("0,0\n900,99\n3600,0").at(900), 99);
}

TEST_F(ReadSeries, TakesTheChosenColumn) {
  file_.column = std::size_t{3};
  expect_hour("  0.0  1.0  1.5\n3600.0  3.0  3.1\n");
  expect_refusal("0 1 2 3\n60 1 3\n3600 1 2 3", "series.csv:2: this row has fewer columns");
  expect_refusal("0,1,2\n60,1,5,3\n3600,1,2", "series.csv:2: this row has more columns");
  file_.column = "Flow";
  expect_hour("time,stage (ft),flow (l/s)\n0,7,1500\n3600,,20\n");
  expect_refusal("time,a,b\n0,1,2\n3600,1,2", R"(one of "time", "a", "b")");
}

TEST_F(ReadSeries, CountsDatesFromTheStart) {
  start_at("2024-07-01T11:00:00Z");
  expect_hour("dateTime,site,value\n2024-07-01T11:00:00Z,a-15_min,1.5\n2024-07-01T12:00:00Z,a,2");
  expect_hour("2024-07-01T13:00+02:00,1.5\n2024-07-01 06:30:00.0 -0530,2");
  expect_hour("Date Time (GMT),q\n2024-07-01 11:00,1.5\n2024-07-01 12:00,2");
  expect_refusal("2024-07-01 12:00,1.5\n2024-07-01 13:00,2", "State its time_zone");

  file_.time_zone = "Europe/London";
  expect_hour("2024-07-01 12:00,1.5\n2024-07-01 13:00,2");
  expect_hour("2024/07/01 12:00 1.5\n2024/07/01 13:00 2");
  expect_hour("Datum;Zeit;Abfluss\n01.07.2024;12:00;1,5\n01.07.2024;13:00;2");
  expect_hour("01-Jul-2024 12:00:00\t1.5\n01-Jul-2024 13:00:00\t2");
  expect_refusal("2024-07-01 12:00 EDT,1.5\n2024-07-01 13:00 EDT,2", "was then on BST");
  expect_refusal("2024-02-30 12:00,1.5\n2024-07-01 13:00,2", "is not a date");
  expect_refusal("01/07/2024 12:00,1.5\n01/07/2024 13:00,2", "date_format");
  file_.date_format = "%d/%m/%Y %H:%M";
  expect_hour("01/07/2024 12:00,1.5\n01/07/2024 13:00,2");
  file_.date_format = "%m/%d/%Y %I:%M %p";
  expect_hour("7/1/2024 12:00 PM,1.5\n7/1/2024 1:00 PM,2");
}

TEST_F(ReadSeries, FollowsTheClocksAsTheyChange) {
  file_.time_zone = "America/New_York";
  start_at("2024-03-10T01:30:00-05:00");
  expect_hour("2024-03-10 01:30,1.5\n2024-03-10 03:30,2");
  expect_refusal("2024-03-10 01:30,1.5\n2024-03-10 02:30,2", "skipped this time");
  start_at("2024-11-03T01:30:00-04:00");
  expect_hour("2024-11-03 01:30,1.5\n2024-11-03 01:30,2");

  const std::string export_with_zones =
      "# Discharge, cubic feet per second\nagency\tsite\tdatetime\ttz\t1_60\tcode\n"
      "5s\t15s\t20d\t6s\t14n\t10s\nA\t001\t2024-11-03 01:30\tEDT\t3\tP\nA\t001\t2024-11-03 "
      "01:30\tEST\t4\tP\n";
  file_.column = "1_60";
  expect_refusal(export_with_zones, "State the unit");
  file_.unit = 0.5;
  expect_hour(export_with_zones);
  file_.time_zone = "-04:00";
  expect_refusal(export_with_zones, "this time is in EST");
}

TEST_F(ReadSeries, SplitsCellsAsSpreadsheetsJoinThem) {
  file_.column = "flow";
  for (const char* remark :
       {R"("the ""old"" staff, left bank")", R"("6"" over the sill, rising")", R"("Pump #3")",
        "MILL CREEK #2", "\"weed on the sensor,\ncleared\"", "\"weed\n\"", R"(6" pipe)", "#N/A"}) {
    expect_hour(
        fmt::format("time,remark,stage,flow,flag\n0,{},7,1.5,good\n3600,,7,2,fair", remark));
  }
  expect_hour("time,\"flow\n(l/s)\"\n0,1500\n3600,2");
  expect_hour("time,flow,remark\n0,1.5,weed, cleared\n3600,2,ok");
  expect_hour("time,flow,remark\n0,1.5,\"\n3600,2,\"");
  expect_hour("\"Storm of the year\ntime (s),flow (m3/s)\n0,1.5\n3600,2");
  expect_hour("\"time\",\"stage\",\"flow\",\"flag\"\n\"1\",0,7,1.5,\"a\"\n\"2\",3600,7,2,\"a\"");
  for (const char* row : {"old staff, left bank,7,240,a", "gate 1, 2,7,240,a", ",7,1,240,a"}) {
    expect_refusal(fmt::format("time,remark,stage,flow,flag\n0,,7,1,a\n60,{}\n3600,,7,1,a", row),
                   "series.csv:3: this row has more columns");
  }
}

TEST_F(ReadSeries, TellsTimesFromRowNumbers) {
  file_.column = "flow";
  expect_hour(",lead_time,flow\n0,0,1.5\n1,3600,2");
  expect_hour("step,model time (min),flow\n0,0,1.5\n1,60,2");
  expect_refusal(",lead,flow\n0,0,1.5\n1,3600,2", "only to number the rows");
  expect_refusal("time,stage,flow,flag\n1,0,7,1.5,a\n2,3600,7,2,a", "only to number the rows");
}

TEST_F(ReadSeries, FindsDateAndClockWhereverTheyStand) {
  start_at("2024-07-01T21:00:00Z");
  file_.time_zone = "UTC";
  for (const char* text : {
           "time,date,flow\n21:00,2024-07-01,1.5\n22:00,2024-07-01,2",
           "date,site,time,flow\n2024-07-01,Weir,21:00,1.5\n2024-07-01,Weir,22:00,2",
           "2024-07-01 09:00 PM 1.5\n2024-07-01 10:00 PM 2",
           "G1  2024-07-01 21:00  1.5\nG1  2024-07-01 22:00  2",
           "2024-07-01 21:00:00.000000,1.5\n2024-07-01 22:00:00.000000000,2",
           "1 July 2024 21:00,1.5\n01Jul2024 22:00,2",
           "2024-07-01 24:00+03:00,1.5\n2024-07-01 22:00,2",
       }) {
    expect_hour(text);
  }
  const std::string rows = "\n2024-07-01 21:00 1.5 7\n2024-07-01 22:00 2 7";
  file_.column = std::size_t{3};
  expect_hour("Date Time Flow Stage" + rows);
  expect_refusal(rows, "Add a line of labels");
  file_.column = "Flow";
  expect_hour("Date Time Flow Stage" + rows);
  expect_hour("Date Time Flow Stage\n2024-07-01 21:00 1.5 7 A\n2024-07-01 22:00 2 7 A");
  expect_hour("time,stage,flow,flag\n1,2024-07-01 21:00,7,1.5,a\n2,2024-07-01 22:00,7,2,a");
  expect_hour(
      "TOA5,weir,CR300\nTIMESTAMP,RECORD,Flow\nTS,RN,l/s\n,,Avg\n2024-07-01 21:00,1,1500\n"
      "2024-07-01 22:00,2,2");
  expect_refusal("date,hour,Flow\n2024-07-01,21,1.5\n2024-07-02,21,2", "date_format");

  file_.column = {};
  for (const auto& [format, first, last] : std::vector<std::array<const char*, 3>>{
           {"%Y%m%d%H%M", "202407012100", "202407012200"},
           {"%B %d %Y %H:%M", "July 1 2024 21:00", "July 1 2024 22:00"},
           {"%d/%m/%Y %H:%M%z", "01/07/2024 22:00+0100", "01/07/2024 23:00+01:00"},
           {"%Y-%m-%dT%H:%M:%S.%fZ", "2024-07-01T21:00:00.000000Z", "2024-07-01T22:00:00.0Z"}}) {
    file_.date_format = format;
    for (const char separator : {';', ' '}) {
      expect_hour(fmt::format("{0}{2}1.5\n{1}{2}2", first, last, separator));
    }
  }
}

TEST_F(ReadSeries, HonoursOrRefusesEveryZoneThatAFileNames) {
  start_at("2024-07-01T12:00:00Z");
  file_.time_zone = "Europe/Amsterdam";
  const auto table = [](const char* header, int hour, const char* format) {
    const auto row = [&](int at) { return fmt::format(fmt::runtime(format), at, "1.5"); };
    return fmt::format("{}\n{}\n{}", header, row(hour), row(hour + 1));
  };
  const char* plain = "2024-07-01 {}:00,{}";
  expect_hour(table("time (UTC +10),flow", 22, plain));
  expect_hour(table("time (GMT\u221205:00),flow", 7, plain));
  expect_hour(table("time (UTC + 10:00),flow", 22, plain));
  expect_hour(table("time_utc,flow", 12, plain));
  expect_hour(table("timeUTC,flow", 12, plain));
  expect_hour(table("time [America/New_York],flow", 8, plain));
  expect_hour(table("time (Etc/GMT+5),flow", 7, plain));
  expect_hour(table("date (UTC),time,flow", 12, "2024-07-01,{}:00,{}"));
  expect_hour(table("time,offset,flow", 7, "2024-07-01 {}:00,-05:00,{}"));
  expect_hour(table("time,flow,zone", 12, "2024-07-01 {}:00,{},UTC"));
  for (const std::string& text :
       {table("time,flow,zone", 8, "2024-07-01 {}:00,{},EDT"), table("time_est,flow", 7, plain),
        table("# all times are UTC\ntime,flow", 12, plain),
        table("time (UTC plus 2),flow", 14, plain),
        table("time (British Summer Time),flow", 13, plain),
        table("time (Central European Time),flow", 13, plain),
        table("Local standard time\n\ntime,flow", 13, plain)}) {
    expect_refusal(text, "its own time_zone");
  }
  file_.time_zone = "+02:00";
  expect_refusal(table("time (EDT),flow", 8, plain), "its own time_zone");
  file_.has_own_zone = true;
  expect_hour(table("time (UTC),flow", 14, plain));
}

TEST_F(ReadSeries, PassesOverNoColumnOfOffsets) {
  start_at("2024-07-01T12:00:00Z");
  file_.time_zone = "Europe/Amsterdam";
  file_.column = "flow";
  const auto table = [](const char* label, const char* offset, const char* first,
                        const char* last) {
    return fmt::format("time,{0},flow\n2024-07-01 {2},{1},1.5\n2024-07-01 {3},{1},2", label, offset,
                       first, last);
  };
  expect_hour(table("offset", "+1000", "22:00", "23:00"));
  expect_hour(table("z", "+0545", "17:45", "18:45"));
  expect_hour(table("UTC offset", "-1000", "02:00", "03:00"));
  expect_hour(table("UTC offset", "5.5", "17:30", "18:30"));
  expect_hour(table("UTC offset (min)", "600", "22:00", "23:00"));
  expect_hour(table("utc_offset_seconds", "-18000", "07:00", "08:00"));
  expect_hour(table("gmtoffset", "10", "22:00", "23:00"));
  expect_hour(table("offset", "2", "14:00", "15:00"));
  expect_hour(table("offset", "0.12", "14:00", "15:00"));
  expect_hour(table("offset (m)", "1", "14:00", "15:00"));

  expect_hour("date time offset flow\n2024-07-01 22:00:00 +1000 1.5\n2024-07-01 23:00:00 +1000 2");
  for (const auto& [label, offset] :
       std::vector<std::pair<const char*, const char*>>{{"z", "-1000"},
                                                        {"z", "+10"},
                                                        {"z", "-03"},
                                                        {"offset", "10"},
                                                        {"offset", "600"},
                                                        {"zone", "-5"},
                                                        {"décalage", "3"},
                                                        {"UTC offset", "600"}}) {
    expect_refusal(table(label, offset, "00:00", "23:00"), "its own time_zone");
  }
  file_.has_own_zone = true;
  expect_hour(table("offset", "10", "14:00", "15:00"));
}

TEST_F(ReadSeries, PassesOverNoPlaceAndNoChangeOfZone) {
  start_at("2024-07-01T12:00:00Z");
  file_.time_zone = "Europe/Amsterdam";
  const std::string rows = "\n2024-07-01 14:00,1.5\n2024-07-01 15:00,2";
  for (const char* header :
       {"time (Japan Time),q", "Japan Time,q", "time (Indian time),q", "time (Tokyo),q",
        "Time (SGT),q", "Time (Eastern),q", "time_wib,q", "Time BRT,q", "Times are in NPT\ntime,q",
        "#REXCHANGE1|*|TZMEZ|*|", "# utc_offset: -5\ntime,q", "sydney_time,q",
        "# All times are New Zealand time\ntime,q", "# Time zone: Brasilia\ntime,q",
        "Fecha (hora peninsular),q", "# heure de Paris\ntime,q", "時刻,q"}) {
    expect_refusal(header + rows, "its own time_zone");
  }
  for (const char* header :
       {"Date Time,q", "time (Local Time),q", "Valid Time,q", "Date (yyyy-mm-dd hh:mm),q",
        "time (ISO 8601),q", "Datum (TT.MM.JJJJ),q", "Date (YYYY-MM-DD HH24:MI),q",
        "Fecha (hora local),q",

        "time (start of period),q"}) {
    expect_hour(header + rows);
  }
  expect_refusal("time (UTC),q\n2024-07-01 12:00,1\n# from here in EST\n2024-07-01 13:00,2",
                 "its own time_zone");
}

TEST_F(ReadSeries, PassesOverNoClockAndNoDepthInOtherSpellings) {
  start_at("2024-07-01T21:00:00Z");
  file_.time_zone = "UTC";
  expect_hour("date,time,flow,half\n2024-07-01,09:00,1.5,PM\n2024-07-01,10:00,2,PM");
  for (const char* label : {"rain_3h", "rain24h", "precip kg m-2", "daily rain"}) {
    expect_refusal(fmt::format("t,{}\n0,1\n3600,1", label), "the unit in the scenario", kRainRate);
  }

  expect_refusal("t,Depth to water (m)\n0,1\n3600,1", "downwards", kLevel);
  file_.column = "flow";
  for (const char* clock : {"9am", "09h00", "09.00", "0900"}) {
    expect_refusal(fmt::format("date;flow;at\n2024-07-01;1;{0}\n2024-07-02;1;{0}", clock),
                   "date_format");
  }
  file_.date_format = "%Y-%m-%d %Hh%M";
  expect_hour("date;flow;at\n2024-07-01;1.5;21h00\n2024-07-01;2;22h00");
}

TEST_F(ReadSeries, HoldsALocalTimeAgainstTheSameInUtc) {
  start_at("2024-07-01T12:00:00Z");
  const char* text =
      "time_local,time_utc,q\n2024-07-01 14:00,2024-07-01 12:00,1.5\n2024-07-01 15:00,2024-07-01 "
      "13:00,2";
  file_.time_zone = "Europe/Amsterdam";
  expect_hour(text);
  file_.time_zone = "UTC";
  expect_refusal(text, "column 2 gives other times");
}

TEST_F(ReadSeries, TakesAZoneFromAnywhereInAFormat) {
  start_at("2024-07-01T12:00:00Z");
  file_.time_zone = "UTC";
  for (const auto& [format, written] : std::vector<std::pair<const char*, const char*>>{
           {"%a %b %d %H:%M:%S %z %Y", "Mon Jul 01 {}:00:00 +0200 2024"},
           {"%Y-%m-%d %H:%M:%S %z %Z", "2024-07-01 {}:00:00 +0200 CEST"},
           {"%Y-%m-%dT%H:%M[Europe/Paris]", "2024-07-01T{}:00[Europe/Paris]"}}) {
    file_.date_format = format;
    const auto at = [text = written](int hour) { return fmt::format(fmt::runtime(text), hour); };
    expect_hour(at(14) + ",1.5\n" + at(15) + ",2");
  }
  file_.date_format = "%b %d %H:%M %Z %Y";
  expect_refusal("Jul 01 00:00 CEST 2024,1\nJul 01 23:00 CEST 2024,1", "is in CEST");
}

TEST_F(ReadSeries, CountsFromTheDateThatALabelGives) {
  start_at("2024-07-01T12:00:00Z");
  expect_hour("time (hours since 2024-07-01 00:00 +01:00),q\n13,1.5\n14,2");
  expect_hour("time (hours since 2024-07-01 12:00),q\n0,1.5\n1,2");
  file_.unit = file_.time_unit = 1;
  expect_hour("# seconds since 2024-07-01T11:00:00Z\ntime,q\n3600,1.5\n7200,2");
  expect_hour("# Design storm, 6 hours after 2024-07-01 06:00Z\ntime (s),q\n0,1.5\n3600,2");
  expect_refusal("# hours from 2024-07-01 06:00Z\ntime,q\n0,1.5\n24,2", "may count from");
  expect_refusal("time (hours since 2024-07-01),q\n0,1.5\n24,2", "State its time_zone");
}

TEST_F(ReadSeries, PassesOverNoChangeOfUnitAndNoLooseLabel) {
  expect_refusal("t,q (m3/s)\n0,1\n# from here in l/s\n3600,900", "series.csv:3");
  expect_refusal("t,q (m3/s)\n0,1\n# desde aquí en litros\n3600,900", "series.csv:3");
  expect_refusal("t,q (cfs)\n0,1\n3600,9 # now m3/s", "series.csv:3");
  expect_refusal("t,q (m3/s)\n0,1\n# now in 1000 m3/s\n3600,2", "series.csv:3");
  expect_refusal("t,q (m3/s),remark\n0,1,\n3600,900,new logger in l/s", "series.csv:3");
  expect_refusal("t (s),q\n0,1\n# times in minutes from here\n3600,9", "series.csv:3");
  expect_hour("t,h (m),remark\n0,1.5,M # staff raised by 2 ft\n3600,2,checked in person", 1.5,
              kLevel);
  expect_refusal("time cumulative rain\n0 1\n3600 2", "State the unit", kRainRate);
  expect_refusal("time flow cfs\n0 1 A\n3600 2 A", "State the unit");
  expect_hour("time water level\n0 1.5\n3600 2", 1.5, kLevel);
}

TEST_F(ReadSeries, AssumesSiOnlyUnderPlainLabels) {
  const std::string rows = "\n0,2\n3600,2";
  for (const char* label :
       {"rain_inhr",  "rain_iph",     "rain_cmhr",  "rain_mmmin",      "precipmm",
        "rainfallmm", "hourlyrainin", "precipinhr", "rain cmh-1",      "rain_inh",
        "rain_inpd",  "rain_mmpd",    "rain_mms",   "pcpin",           "RAIN_INH",
        "RAIN_MMPD",  "rain_mmd1",    "rain24",     "lluvia_pulgadas", "rain (mm/h acumulado)"}) {
    expect_refusal(std::string("t,") + label + rows, "State the unit", kRainRate);
  }
  for (const char* label :
       {"Flow ft3s-1", "Flow c.f.s.",   "streamflowcfs",  "stage_ft",      "Water level m",
        "Volume m3",   "Q (m3/s) ÷ 10", "flow_cfs2",      "cfs00060",      "releasecfs",
        "qoutcfs",     "flowm3h",       "inflowm3h",      "inflowls",      "wl_m",
        "depth_m",     "flow_lps2",     "pump_gpm2",      "caudal_litros", "Abfluss_Liter",
        "00060_Mean",  "stage",         "Q (m3/s) mal 10"}) {
    expect_refusal(std::string("t,") + label + rows, "State the unit");
  }
  for (const char* label :
       {"level_ft2", "tideft", "wl_ft2", "nivel_pies", "水位cm", "h (m unter GOK)"}) {
    expect_refusal(std::string("t,") + label + rows, "State the unit", kLevel);
  }
  for (const char* label :
       {"Flow m3s-1", "flows", "Q1", "Mean Discharge", "inflow_2", "caudal (m3/s)"}) {
    expect_hour(std::string("t,") + label + rows, 2);
  }
  expect_refusal("t,q,unidad\n0,2,litros\n3600,2,litros", "State the unit");
}

TEST_F(ReadSeries, GivesOneLineThatSettlesAllDoubts) {
  const std::string rows = "\n0,2\n3600,2";
  expect_line("t,flow_cfs" + rows, R"(unit = "cfs")");
  expect_line("uren,q" + rows, R"(time_unit = "s")");
  expect_line("# Aforo en litros\nt,q" + rows, R"(unit = "m3/s", time_unit = "s")");
  start_at("2024-07-01T12:00:00Z");
  file_.time_zone = "UTC";
  file_.column = "Mühlbach";
  file_.statements = {{"column", "'Mühlbach'"}};
  expect_line("# Amt\ntime,Mühlbach\n2024-07-01 12:00,1\n2024-07-01 13:00,2",
              R"(column = 'Mühlbach', time_zone = "UTC", unit = "m3/s")");
}

TEST_F(ReadSeries, TakesNaForAMissingNumber) {
  file_.column = "q";
  expect_hour("t,q,load\n0,1.5,NA\n3600,25,120.5");
  expect_refusal("t,q,load\n0,1.5,NA\n3600,25,120.5,NA", "columns");
  expect_refusal("t,q,flag\n0,1.5,good\n3600,25,120.5", "could be one number");
}

TEST_F(ReadSeries, PassesOverWhatIsSaidOfOtherThings) {
  expect_refusal("t,level (m),remark\n0,1.5,\n3600,2,rain. Level in mm", "series.csv:3", kLevel);
  using namespace std::chrono;
  file_.start = sys_days(2024y / 1 / 1);
  file_.time_zone = "UTC";
  file_.column = "flow";
  expect_hour("time,flow,sensor offset (m)\n2024-01-01 00:00,1.5,0.25\n2024-01-01 01:00,2,0.25");
  EXPECT_THAT(read("date,station,flow\n2024-01-01,0123,1.5\n2024-01-02,0123,2").times,
              ElementsAre(0, 86400));
}

TEST_F(ReadSeries, FindsANumberThatACommaHasSplit) {
  file_.column = "flow";
  for (const char* text :
       {"time,flow,remark\n0,1,a\n60,1,250,\n3600,1,b", "time,flow,remark\n0,1,\n60,1,5,\n3600,1,",
        "time,flow,remark\n0,1\n60,1,250\n3600,1", "time,flow,remark\n0,1,a\n60,1,250.5\n3600,1,b",
        "time,flow,stage\n0,1,2\n60,1,250,\n3600,1,2",
        "time,stage,flow,remark\n0,1,2,\n60,1,250,3,\n3600,1,2,"}) {
    expect_refusal(text, "series.csv:3");
  }
  expect_hour("time,flow,stage\n0,1.5,250,\n3600,2,250,");
  expect_hour("time,flow,stage\n0,1.5,2\n3600,2,3,");
  expect_hour("time,flow,flag\n0,1.5,\n3600,2,255");
}

TEST_F(ReadSeries, HonoursOrRefusesEveryFactorAndUnit) {
  const std::string rows = "\n0,1\n3600,1";
  const std::string ask = "State the unit in the scenario";
  expect_hour("t,Q (10³ m³/s)" + rows, 1000);
  expect_hour("t,水位（cm）" + rows, 0.01, kLevel);
  expect_hour("t,h [㎝]" + rows, 0.01, kLevel);
  expect_hour("t,rain (mm 3h-1)" + rows, 1. / 3, kRainRate);
  expect_hour("Culvert of 2 x 10 m\n\nt (s),Q100 (m3/s)" + rows, 1);
  for (const char* header : {"t,Q (m3/s) x 1000", "t,Q (m3/s) (×100)", "t,Q*1000", "t,Q [m3/s]/10",
                             "# in thousands\nt,Q (m3/s)", "# unit: Sekundenliter\nt,Q",
                             "t,Abfluss in Liter pro Sekunde"}) {
    expect_refusal(header + rows, ask);
  }
  expect_refusal("t,Wasserstand in Zentimeter" + rows, ask, kLevel);
  expect_refusal("t,q (m3/s),unit\n0,1,l/s\n3600,1,l/s", "contradicts the label");
  expect_refusal("t,value,unit\n0,1,m\n3600,1,m", ask);
  expect_refusal("t,value,unit\n0,1,m3/s\n3600,1,m3/s", ask, kLevel);
  expect_refusal("t,value,unit\n0,1,mm\n3600,1,mm", "mm/15min", kRainRate);
  expect_refusal("# unit: mm\nt,rain" + rows, "mm/15min", kRainRate);
  expect_refusal("# Precipitation, total, inches\nt,rain" + rows, "inches/15min", kRainRate);
  for (const char* header : {"t,rain_accum", "t,precipTotal"}) {
    expect_refusal(header + rows, "the unit in the scenario", kRainRate);
  }
}

TEST_F(ReadSeries, JudgesANumberByItsNeighbours) {
  expect_refusal("0\t950\n1800\t1.200\n3600\t980", "thousands or decimals");
  expect_refusal("0,950\n1800,1.200\n3600,980", "thousands or decimals");
  EXPECT_EQ(read("0\t1\n1800\t1.125\n3600\t2").values[1], 1.125);
  const auto river = [](const char* usual, const char* middle) {
    return fmt::format("0,{0}\n900,{0}\n1800,{1}\n2000,{1}\n2700,{0}\n3600,{0}", usual, middle);
  };
  expect_refusal(river("70", "999.9"), "series.csv:3: 999.9 looks like a mark");
  expect_refusal(river("900", "9999"), "series.csv:3: 9999 looks like a mark");
  expect_refusal(river("6", "9.99"), "series.csv:3: 9.99 looks like a mark", kLevel);
  EXPECT_EQ(read(river("700", "999.9")).at(1800), 999.9);
}

TEST_F(ReadSeries, BridgesNoGapThatItsFileShows) {
  start_at("2024-07-01T12:00:00Z");
  file_.time_zone = "UTC";
  const std::string before = "2024-06-01 12:00,1\n2024-06-01 12:15,1\n2024-06-01 12:30,1\n";
  const std::string after = "2024-07-20 12:00,1\n2024-07-20 12:15,1";
  expect_refusal(before + after, "series.csv:4: 1176 hours of readings are missing");
  EXPECT_EQ(read(before + "2024-07-01 12:00,5\n" + after).at(0), 5);

  const std::string first = "from,to,rain\n2024-07-01 12:00,2024-07-01 12:15,8\n";
  expect_refusal(first + "2024-07-01 12:45,2024-07-01 13:00,0", "this rain ends at", kRainRate);
  EXPECT_EQ(read(first + "2024-07-01 12:15,2024-07-01 13:00,0", kRainRate).integral(0, 3600), 7200);
  expect_refusal("time_end,rain\n0,0\n3600,8", "seem to end their periods", kRainRate);
}

}  // namespace
}  // namespace flood

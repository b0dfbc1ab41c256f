#include "scenario/roster.h"

#include <fmt/core.h>

#include <numbers>

#include "scenario/geometry.h"
#include "support/refusal.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

Roster read(std::string_view content) {
    return read_roster(ScratchFolder{}.write("roster.csv", content));
}

auto reading(std::string content) {
    return [content = std::move(content)] { (void)read(content); };
}

Point offset_of_second(const Roster& roster) {
    const Point first = *roster.units[0].place;
    const Point second = *roster.units[1].place;
    return {second.x_m - first.x_m, second.y_m - first.y_m};
}

TEST(Roster, DegreesBecomeMetresHoweverTheyAreSpelled) {
    // At 45 degrees on WGS 84, a degree of latitude is 111,132 m and one of longitude 78,847 m.
    for (const std::string_view second :
         {"45.01;-121.99", "45,01;-121,99", "45.01 N;121.99 W", "N45.01°;W121.99°", "45° 0' 36″ N;121°59.4'W",
          "45:00:36;-121:59:24", "N45 00.600;W121 59 24", "45°00'.6N;121°59',4W", "45°.01;\u2212121°59.4'"}) {
        const Point offset =
            offset_of_second(read(fmt::format("id;role;lat;lon\n1;relay;45;-122\n2;relay;{}", second)));
        EXPECT_NEAR(offset.x_m, 788.4, 0.5) << second;
        EXPECT_NEAR(offset.y_m, 1111.3, 0.5) << second;
    }
}

TEST(Roster, APointThatWasMovedInOnlyOnePairOfColumnsIsNamed) {
    using Grid = Point (*)(double, double);
    const std::initializer_list<Grid> grids{
        [](double latitude, double longitude) {
            return Point{longitude, latitude};
        },
        [](double latitude, double longitude) {  // Web Mercator
            return Point{111'319.49 * longitude,
                         6'378'137 * std::atanh(std::sin(latitude * std::numbers::pi / 180))};
        },
        [](double latitude, double longitude) {  // local feet, with X to the north
            return Point{364'606 * (latitude - 45), 258'684 * (longitude + 122)};
        }};
    Random random{Seed{7}};
    for (const Grid grid : grids) {
        for (const int moved : {0, 1, 7, 12}) {
            std::string table = "X,Y,id,role,Latitude,Longitude\n";
            for (int id = 1; id <= 12; ++id) {
                const double latitude = 45.01 + 0.001 * static_cast<double>(random.below(50));
                const double longitude = -121.99 + 0.001 * static_cast<double>(random.below(70));
                const Point point = grid(latitude + (id == moved ? 0.002 : 0), longitude);
                table += fmt::format("{:.5f},{:.5f},{},relay,{:.4f},{:.4f}\n", point.x_m, point.y_m, id,
                                     latitude, longitude);
            }
            const std::string doubt = read(table).doubt_of_places;
            EXPECT_EQ(doubt.empty(), moved == 0) << table;
            EXPECT_TRUE(moved == 0 || doubt.find(fmt::format("node {},", moved)) != std::string::npos)
                << doubt;
        }
    }
}

TEST(Roster, APointInOneCellMustAgreeWithLatitudeAndLongitude) {
    const auto doubt = [](std::string_view second) {
        return read(fmt::format("WKT,id,role,lat,lon\nPOINT (-122 45),1,relay,45,-122\n{},2,relay,45.01,-122",
                                second))
            .doubt_of_places;
    };
    for (const std::string_view same : {"POINT (-122.0 45.01)", "Point Z(-122 45.01 310)", "", "no point"}) {
        EXPECT_EQ(doubt(same), "") << same;
    }
    for (const std::string_view moved : {"POINT (-122 45.02)", "SRID=4326;MULTIPOINT ((-122.01 45.01))"}) {
        EXPECT_NE(doubt(moved), "") << moved;
    }
}

TEST(Roster, TheManualsNotationNeedsNoQuotesAndHeadersMayNameTheirUnit) {
    for (const std::string_view header : {"Latitude (WGS84),Longitude (WGS84)", "Lat [DMS],Long [DMS]",
                                          "Lat (°),Lon (°)", "LatWGS84_DDM,LongWGS84_DDM"}) {
        const Roster roster = read(fmt::format(
            "id,role,{}\n1,relay,45°00'00\"N,122°00'00\"W\n2,relay,45°0'36\",-121°59'24\"", header));
        EXPECT_NEAR(offset_of_second(roster).x_m, 788.4, 0.5) << header;
        EXPECT_DOUBLE_EQ(roster.units[1].label.place.value().latitude, 45.01);
        EXPECT_DOUBLE_EQ(roster.units[1].label.place.value().longitude, -121.99);
    }
    EXPECT_EQ(read("id,role,Easting (metres),Northing (metres)\n1,relay,3,4").units[0].place, (Point{3, 4}));
    EXPECT_FALSE(read("id,role,Easting (ft),Northing (ft)\n1,relay,3,4").units[0].place);
}

TEST(Roster, AnyTypeButConsoleIsARelayAndIsNamed) {
    const Roster roster = read("id,Type\n1,Console\n2,Gate\n3,Siren\n4,Relay\n");
    EXPECT_EQ(std::ranges::count(roster.units, Role::relay, &Unit::role), 3);
    EXPECT_THAT(roster.note_on_types(), testing::HasSubstr(R"(relays: "Gate", "Siren". )"));
    EXPECT_THAT(reading("id,Type\n1,Truck console\n"), is_refused_with("must be relay or console"));
    EXPECT_THAT(reading("id,Type\n1,\n"), is_refused_with("Type is empty"));
}

TEST(Roster, AMapsOwnFileIsRefusedWithTheWayToConvertIt) {
    EXPECT_THAT(reading("<?xml version=\"1.0\"?>\n<gpx/>"), is_refused_with("gpsbabel"));
    EXPECT_THAT(reading("PK\3\4"), is_refused_with("is a workbook"));
}

TEST(Roster, AFieldMayStraddleTheDateLine) {
    const Roster roster = read("id,role,latitude,longitude\n1,relay,0,179.999\n2,relay,0,-179.999\n");
    EXPECT_NEAR(offset_of_second(roster).x_m, 222.6, 0.1);
}

TEST(Roster, AWrongPlaceIsNamedByLine) {
    const std::string good = "id,role,lat,lon\n1,relay,45,-122\n2,relay,45,-122\n";
    EXPECT_THAT(reading(good + "3,relay,45,122\n"), is_refused_with("line 4: node 3 is 8"));
    EXPECT_THAT(reading(good + "3,relay,-122,45\n"),
                is_refused_with("line 4: lat \"-122\" must be from -90"));
    EXPECT_THAT(reading(good + "3,relay,45W,122N\n"), is_refused_with("is not a latitude"));
    EXPECT_THAT(reading(good + "3,relay,4 5 N,122W\n"), is_refused_with("is not a latitude"));
    EXPECT_THAT(reading(good + "3,relay,45,-122W\n"), is_refused_with("is not a longitude"));
    EXPECT_THAT(reading(good + "3,relay,45,\n"), is_refused_with("line 4: lon is empty"));
    EXPECT_THAT(reading("id,role,lat\n1,relay,45\n"), is_refused_with("no column longitude"));
}

TEST(Roster, HyphensMayJoinDegreesAndMinutes) {
    for (const std::string_view place : {"38-30.600N,122-28.700W", "N 38-30-36,W122-28-42.0"}) {
        const auto offset = offset_of_second(
            read(fmt::format("id,role,lat,lon\n1,relay,38.51,-122.478333\n2,relay,{}\n", place)));
        EXPECT_NEAR(offset.x_m, 0, 0.1) << place;
        EXPECT_NEAR(offset.y_m, 0, 0.1) << place;
    }
}

TEST(Roster, AnAngleThatCouldBeMisreadIsRefused) {
    for (const std::string_view angle :
         {"38-75.5W", "-38-30W", "38°-30'", "38°30' .617", "\u2212120°24.1'W"}) {
        EXPECT_THAT(reading(fmt::format("id,role,lat,lon\n1,relay,45,{}\n", angle)),
                    is_refused_with("is not a longitude"))
            << angle;
    }
    EXPECT_THAT(reading("id,role,lat_ddm,lon_ddm\n1,relay,38.3060,-120.2410\n"),
                is_refused_with("run together"));
    for (const std::string_view column : {"Lat min", "E/W"}) {
        EXPECT_THAT(
            read(fmt::format("id,role,Lat deg,Lon deg,{}\n1,relay,38,120,30\n", column)).doubt_of_places,
            testing::HasSubstr("columns of their own"));
    }
}

TEST(Roster, PlacesFromTwoUtmZonesAreDoubted) {
    EXPECT_THAT(read("id,role,x,y\n1,relay,761400,4265000\n2,relay,238600,4265000\n").doubt_of_places,
                testing::HasSubstr("two UTM zones"));
}

TEST(Roster, AReceiversZoneIsNeverTakenForTheUnits) {
    EXPECT_THAT(
        read("id,role,zones,Zone,Easting,Northing\n1,relay,north,10S,761000,4265000\n").units[0].label.zones,
        testing::ElementsAre("north"));
    EXPECT_THAT(read("id,role,Zone,Easting,Northing\n1,relay,10S,761000,4265000\n").doubt_of_labels,
                testing::HasSubstr("UTM zone"));
    EXPECT_THAT(read("id,role,zone,zones\n1,relay,a,b\n").doubt_of_labels, testing::HasSubstr("keep one"));
    EXPECT_THAT(reading("id,Unit ID,role\n1,214,relay\n"), is_refused_with("one column of ids"));
}

TEST(Roster, APointThatMayPartThousandsIsNotGuessed) {
    EXPECT_THAT(reading("id;role;x_m;y_m\n1;relay;800;0\n2;relay;1.200;0\n"),
                is_refused_with("line 3: \"1.200\" is ambiguous"));
    EXPECT_EQ(read("id;role;x_m;y_m\n1;relay;1.200;0\n2;relay;3.5;0\n").units[0].place, (Point{1.2, 0}));
    EXPECT_TRUE(read("id;role;lat;lon\n1;relay;45.004;-122.001\n").units[0].place);
}

TEST(Roster, ABadRowIsNamedByLine) {
    EXPECT_THAT(reading("id,role\n7,relay\n8,relay\n7,console\n"),
                is_refused_with("line 4: node 7 is already on line 2"));
    EXPECT_THAT(reading("id,role\n7,drone\n"),
                is_refused_with("line 2: role \"drone\" must be relay or console"));
    EXPECT_THAT(reading("id,role\n65536,relay\n"), is_refused_with("from 1 to 65535"));
    EXPECT_THAT(reading("id,role\n"), is_refused_with("no nodes"));
}

TEST(Roster, TheConsolePastTheLimitIsNamed) {
    std::string content = "id,role\n";
    for (std::size_t id = 1; id <= roster_consoles_max; ++id) {
        content += fmt::format("{},Console\n", id);
    }
    EXPECT_EQ(read(content).units.size(), 200);
    EXPECT_THAT(reading(content + "999,console\n"), is_refused_with("node 999 is one console too many"));
}

TEST(Roster, AKindIsAShortWord) {
    const Roster roster = read("id,type\n1,Console\n2,Swing Gate\n3," + std::string(40, 'x') + "\n");
    EXPECT_EQ(roster.units[0].label.kind, "console");
    EXPECT_EQ(roster.units[1].label.kind, "swing-gate");
    EXPECT_EQ(roster.units[2].label.kind, "");
    EXPECT_EQ(read("id,role,type,kind\n1,console,laptop,Truck\n").units[0].label.kind, "truck");
    EXPECT_THAT(reading("id,role,kind\n1,relay," + std::string(40, 'x') + "\n"),
                is_refused_with("line 2: kind"));
}

TEST(Roster, OnlyTheKindColumnSaysThatAZonesMemberIsAMereRelay) {
    const Roster roster = read("id,role,zone,type\n1,relay,east,Relay\n2,relay,east,\n");
    EXPECT_EQ(roster.units[0].label.kind, "relay");
    EXPECT_EQ(roster.units[1].label.kind, "");
}

TEST(Roster, NamesAndZonesAreReadHoweverTheyAreListed) {
    const Roster roster = read(
        "ID,Role,Unit name,Zones\n7,relay,Gate 7,\"North Ridge; gates;GATES|\"\n8,relay,-,-\n"
        "9,relay,12,\n10,relay,\"a,b\",\n11,relay,Zone:x,\n");
    EXPECT_EQ(roster.units[0].label, (UnitLabel{NodeId{7}, "Gate 7", {"gates", "north-ridge"}}));
    for (const Unit& unit : std::span{roster.units}.subspan(1)) {
        EXPECT_EQ(unit.label, UnitLabel{unit.id});
    }
    EXPECT_EQ(roster.lines_of_unfit_names, (std::vector<std::size_t>{4, 5, 6}));
}

TEST(Roster, AZoneThatCouldBeReadInTwoWaysIsRefused) {
    for (const std::string cell :
         {"\"Ridge, North\"", "Zone:north", "north\uff1bsouth", "north\uff0csouth"}) {
        EXPECT_THAT(reading("id,role,zone\n7,relay," + cell), is_refused_with("part zones with a plain ';'"));
    }
}

TEST(Roster, AShiftedRowIsToldFromRowsThatEndInCommas) {
    const std::string rows = "id,role,name,zone,notes\n1,console,base,,,\n2,relay,Gate 2,north,,\n";
    EXPECT_EQ(read(rows).doubt_of_labels, "");
    EXPECT_THAT(read(rows + "3,relay,Gate 3, west,north,,\n").doubt_of_labels, testing::HasSubstr("line 4"));
}

TEST(Roster, ShiftedRowsAreDoubtedThoughAllAreShifted) {
    for (const std::string zones : {"north,east", "1,2"}) {
        const std::string rows = fmt::format("id,role,zone,notes\n6,relay,{0},\n7,relay,{0},\n", zones);
        EXPECT_THAT(read(rows).doubt_of_labels, testing::HasSubstr("a further zone")) << zones;
    }
    EXPECT_THAT(read("id;role;zone;;\n1;console;a;;\n2;relay;a;b;\n").doubt_of_labels,
                testing::HasSubstr("line 3"));
    EXPECT_EQ(read("id;zone;kind;;\n1;a;console;;\n2;a;gate;;\n").doubt_of_labels, "");
    EXPECT_EQ(read("id,role,zone,x_m,y_m\n6,relay,north,0,0,\n7,relay,east,5,0,\n").doubt_of_labels, "");
}

TEST(Roster, AZonesMinusSignIsNeverDropped) {
    for (const std::string cell : {"Level -1", "-1", "north; -2", "level_-1", "level--1"}) {
        EXPECT_THAT(reading("id,role,zone\n7,relay," + cell), is_refused_with("minus sign")) << cell;
    }
    for (const std::string cell : {"Level 1", "Level-1", "Level - 1"}) {
        EXPECT_THAT(read("id,role,zone\n7,relay," + cell).units[0].label.zones,
                    testing::ElementsAre("level-1"));
    }
}

TEST(Roster, RowNumbersAreNotTakenForIdsWhateverTheOtherColumnIsCalled) {
    for (const std::string name : {"node", "unit", "node id", "unit id"}) {
        EXPECT_THAT(reading(name + ",id,role\n7,1,relay"), is_refused_with("line 2")) << name;
        EXPECT_EQ(read(name + ",id,role\nGate 7,1,relay").units[0].id, NodeId{1});
    }
}

TEST(Roster, AZoneThatCannotTravelIsRefusedWithItsLine) {
    EXPECT_THAT(reading("id,role,zone\n7,relay," + std::string(33, 'z')), is_refused_with("line 2"));
    EXPECT_THAT(reading("id,role,zone\n7,relay,a|b|c|d|e|f|g|h|i"), is_refused_with("over 8 zones"));
}

}  // namespace
}  // namespace emberline

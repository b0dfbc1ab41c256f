#include "scenario/roster.h"

#include <fmt/core.h>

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
          "45:00:36;-121:59:24", "N45 00.600;W121 59 24"}) {
        const Point offset =
            offset_of_second(read(fmt::format("id;role;lat;lon\n1;relay;45;-122\n2;relay;{}", second)));
        EXPECT_NEAR(offset.x_m, 788.4, 0.5) << second;
        EXPECT_NEAR(offset.y_m, 1111.3, 0.5) << second;
    }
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
    for (std::size_t id = 1; id <= consoles_max; ++id) {
        content += fmt::format("{},Console\n", id);
    }
    EXPECT_EQ(read(content).units.size(), consoles_max);
    EXPECT_THAT(reading(content + "99,console\n"), is_refused_with("node 99 is one console too many"));
}

}  // namespace
}  // namespace emberline

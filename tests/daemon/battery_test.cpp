#include "daemon/host/battery.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "support/scratch_folder.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

class Batteries : public testing::Test {
protected:
    void set(const std::string& supply, const std::map<std::string, std::string>& attributes) const {
        fs::remove_all(supplies / supply);
        fs::create_directories(supplies / supply);
        std::ofstream{supplies / supply / "type"} << "Battery\n";
        for (const auto& [name, value] : attributes) {
            std::ofstream{supplies / supply / name} << value << '\n';
        }
    }
    // Reading it blocks until somebody writes.
    void hang(const std::string& supply) const {
        ASSERT_EQ(mkfifo((supplies / supply / "capacity").c_str(), S_IRWXU), 0);
    }
    std::optional<int> read() {
        levels = read_batteries(supplies, levels);
        return levels.empty() ? std::nullopt : std::optional<int>{levels.begin()->second};
    }

    ScratchFolder root;
    fs::path supplies = root / "supplies";
    BatteryLevels levels;
};

TEST_F(Batteries, AMouseIsNotAskedForItsLevel) {
    set("mouse", {{"scope", "Device"}});
    hang("mouse");
    EXPECT_EQ(read(), std::nullopt);
}

TEST_F(Batteries, AGaugeThatHangsHoldsNobodyUp) {
    set("pack", {});
    hang("pack");
    BatteryGauge gauge{supplies};
    EXPECT_EQ(gauge.level(), std::nullopt);
    EXPECT_EQ(gauge.level(), std::nullopt);
    std::ofstream{supplies / "pack" / "capacity"} << "7\n";
    while (!gauge.level()) {
        std::this_thread::yield();
    }
    EXPECT_EQ(gauge.level(), 7);
}

TEST_F(Batteries, AGaugeThatFailsKeepsItsLevelUntilItsBatteryIsGone) {
    set("pack", {{"capacity", "7"}});
    EXPECT_EQ(read(), 7);
    set("pack", {});
    EXPECT_EQ(read(), 7);
    set("pack", {{"present", "0"}});
    EXPECT_EQ(read(), std::nullopt);
}

TEST_F(Batteries, EachFormOfAnEmptyBatteryIsRead) {
    set("pack", {{"charge_now", "50"}, {"charge_full_design", "1000"}});
    EXPECT_EQ(read(), 5);
    set("pack", {{"capacity", "-1"}});
    EXPECT_EQ(read(), 0);
    set("pack", {{"capacity_level", "Normal"}});
    EXPECT_EQ(read(), std::nullopt);
    set("pack", {{"capacity_level", "Critical"}});
    EXPECT_EQ(read(), 0);
}

}  // namespace
}  // namespace emberline

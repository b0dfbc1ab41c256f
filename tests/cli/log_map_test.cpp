#include "cli/operate/log_map.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <sstream>

namespace emberline {
namespace {

TEST(LogMap, GivesTheVerdictAsAtEachTarget) {
    const Directory units;
    std::ostringstream out;
    LogMap map{out, units, {}};
    map.write({.entry = {.index = 1, .targets = {NodeId{3}, NodeId{4}}, .superseded_at = {NodeId{3}}}});
    map.write({.entry = {.index = 2, .targets = {NodeId{3}}, .may_be_superseded = true}});
    map.finish();
    const nlohmann::json drawn = nlohmann::json::parse(out.str());
    std::vector<std::string> verdicts;
    for (const nlohmann::json& feature : drawn.at("features")) {
        verdicts.push_back(feature.at("properties").at("verdict"));
    }
    EXPECT_EQ(verdicts, (std::vector<std::string>{"superseded", "applies", "unknown"}));
}

}  // namespace
}  // namespace emberline

// `send`, the bridge and `--pass-to` share this code. tests/e2e/test_dating_vectors.py has the other clients.
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "daemon/client/far_clock.h"
#include "daemon/words/token.h"
#include "source_folder.h"

namespace emberline {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

nlohmann::json vectors(const char* kind) {
    return nlohmann::json::parse(std::ifstream{EMBERLINE_SOURCE_DIR "/tests/support/dating_vectors.json"})
        .at(kind);
}

TEST(DatingVectors, Tokens) {
    for (const nlohmann::json& vector : vectors("tokens")) {
        const auto part = [&](std::size_t first, std::size_t count) {
            return std::stoull(vector.at("digits").get<std::string>().substr(first, count), nullptr, 16);
        };
        const Token token{static_cast<std::uint32_t>(part(0, 8)), part(8, 11)};
        const std::string payload = vector.at("payload");
        const std::string key = vector.at("key");
        EXPECT_EQ(key_of(token, {payload, vector.at("urgent")}, part(19, 7)), key);
        EXPECT_EQ(token_in(key, {payload, vector.at("urgent")}), token);
    }
}

TEST(DatingVectors, Spans) {
    for (const nlohmann::json& vector : vectors("spans")) {
        const auto ms = [&](const char* name) { return vector.at(name).get<std::int64_t>(); };
        const auto time = [&](const char* name) { return WallTime{std::chrono::milliseconds{ms(name)}}; };
        FarClock clock;
        clock.hear({"boot", ms("reading")}, time("asked"), time("answered"));
        const std::string span = clock.readings_around({time("given"), time("given")});
        const std::size_t gap = span.find("..");
        EXPECT_THAT(parse_reading(span.substr(0, gap)).value().ms,
                    AllOf(Le(ms("start")), Ge(ms("start") - 2)));
        EXPECT_THAT(parse_reading(span.substr(gap + 2)).value().ms, AllOf(Ge(ms("end")), Le(ms("end") + 2)));
    }
}

}  // namespace
}  // namespace emberline

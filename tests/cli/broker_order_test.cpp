#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cli/bridge/command_message.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

Submit message_with(nlohmann::json fields, std::chrono::milliseconds dated_ago = 0s) {
    fields.emplace("retry_key", "k");
    fields["text"] = "open";
    fields["clock"] = clock_reading({.ms = boot_time_ms() - dated_ago.count()});
    return read_message(fields.dump(), {});
}

TEST(BrokerOrder, AMessageFromBeforeTheBrokerWasMissedHasNoPlaceInIt) {
    BrokerOrder order{.missed = WallClock::now() - 1s};
    EXPECT_EQ(order.option_for(message_with({}, 5s)), "");
    EXPECT_NE(order.option_for(message_with({})), "");
}

TEST(BrokerOrder, UnlessItsSenderTimedItAndNoLaterOneCameFirst) {
    BrokerOrder order{.missed = WallClock::now()};
    EXPECT_NE(order.option_for(message_with({{"after_clock_s", 1}}, 12s)), "");
    EXPECT_NE(order.option_for(message_with({{"after_clock_s", 8}}, 12s)), "");
    EXPECT_EQ(order.option_for(message_with({{"after_clock_s", 2}}, 12s)), "");
}

TEST(BrokerOrder, ATokenHasNeitherAStartNorAPlace) {
    for (const bool urgent : {false, true}) {
        const Submit retry =
            message_with({{"retry_key", key_of(token_for_now(), {"open", urgent}, 0)}, {"urgent", urgent}});
        EXPECT_EQ(retry.given.start, std::nullopt);
        EXPECT_EQ(BrokerOrder{}.option_for(retry), "");
    }
}

}  // namespace
}  // namespace emberline

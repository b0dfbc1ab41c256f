#include "daemon/http/turns.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

namespace emberline {
namespace {

TEST(Turns, OtherWorkGetsInBetweenAnyTwoTurns) {
    boost::asio::io_context loop;
    Turns turns{loop.get_executor()};
    boost::asio::steady_timer radio{loop};
    std::string events;
    for (const char reader : {'a', 'b', 'c'}) {
        turns.add([&, reader] {
            events += reader;
            radio.expires_at({});
            radio.async_wait([&](boost::system::error_code) { events += '.'; });
        });
    }
    loop.run();
    EXPECT_EQ(events, "a.b.c.");
}

}  // namespace
}  // namespace emberline

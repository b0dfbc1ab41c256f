#include "modem/modem_port.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <thread>

namespace emberline {
namespace {

using namespace std::chrono_literals;

class CountingModem final : public Modem {
public:
    CountingModem(WallDuration patience, int& frames) : patience_(patience), frames_(frames) {}

    void start(FrameHandler /*on_frame*/) override {}
    [[nodiscard]] std::string fault() const override { return {}; }
    [[nodiscard]] ModemLimits limits() const override { return {.patience = patience_}; }
    [[nodiscard]] WallTime handover(WallTime start, ByteView /*frame*/) const override { return start; }
    bool send(WallTime /*start*/, ByteView /*frame*/) override { return ++frames_ > 0; }

private:
    WallDuration patience_;
    int& frames_;
};

// It has one deadline, which has passed before the loop runs, and sends one frame for that time.
struct LateWake final : RadioClient {
    explicit LateWake(WallDuration patience)
        : port(open_modem_port(loop, std::make_unique<CountingModem>(patience, frames), 1)),
          deadline(port->now() + 1us) {
        std::this_thread::sleep_for(2ms);
        port->soon([this](Instant) {
            woken_before_task = woken.has_value();
            loop.stop();
        });
        port->attach(*this);
        loop.run();
    }

    void on_frame(Instant /*now*/, const Reception& /*reception*/) override {}
    void on_noise(Instant /*now*/, Noise /*noise*/) override {}
    void on_send_skipped(Instant /*now*/) override {}
    void on_timer(Instant now) override {
        woken = now;
        port->transmit({.transmission = {.at = deadline, .frame = {1}}});
    }
    [[nodiscard]] std::optional<Instant> next_deadline() const override {
        return woken ? std::nullopt : std::optional{deadline};
    }
    [[nodiscard]] RadioSettings radio_settings() const override { return {}; }

    boost::asio::io_context loop;
    int frames = 0;
    std::unique_ptr<RadioPort> port;
    Instant deadline;
    std::optional<Instant> woken;
    bool woken_before_task = false;
};

TEST(ModemPort, ANodeThatCanStillSendIsToldItsDeadlineBeforeAnyOtherEvent) {
    const LateWake node{1h};
    EXPECT_EQ(node.woken, node.deadline);
    EXPECT_TRUE(node.woken_before_task);
    EXPECT_EQ(node.frames, 1);
    EXPECT_EQ(node.port->report().value().late_share, 0);
}

TEST(ModemPort, ANodeThatIsTooLateIsToldTheTimeAndItsFrameIsDropped) {
    const LateWake node{1ms};
    EXPECT_GT(node.woken, node.deadline + 1ms);
    EXPECT_EQ(node.frames, 0);
    EXPECT_EQ(node.port->report().value().frames_dropped, 1);
    EXPECT_GT(node.port->report().value().late_share, 0);
}

}  // namespace
}  // namespace emberline

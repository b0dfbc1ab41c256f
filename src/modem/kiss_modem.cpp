#include "modem/kiss_modem.h"

#include <boost/asio/io_context.hpp>

#include "core/base/require.h"
#include "core/port/radio.h"
#include "modem/kiss.h"
#include "modem/modem_line.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr unsigned baud_default = 115200;
constexpr unsigned line_bits_per_byte = 10;  // with its start and stop bits
constexpr std::size_t check_bytes = 2;
constexpr std::size_t line_extra_bytes = 3;  // two frame ends and the command
constexpr std::chrono::milliseconds kiss_tick{10};
// On the node's clock. Any later, and the frame would run far into the next slot.
constexpr Duration patience = 2ms;
// A modem that restarts forgets its settings, and its line may not show that it did.
constexpr std::chrono::seconds settings_period{10};

WallDuration time_of(std::size_t bits, unsigned bits_per_second) {
    return WallDuration{1s} * static_cast<WallDuration::rep>(bits) / bits_per_second;
}

class KissModem final : public Modem {
public:
    KissModem(boost::asio::io_context& loop, const std::string& place, const ModemOptions& options,
              int slowdown)
        : bit_rate_(options.bit_rate.value()),
          key_up_(options.key_up_ms.value_or(key_up_ms_default)),
          baud_(options.baud),
          slowdown_(slowdown),
          head_(options.callsign.empty() ? Bytes{} : ax25_head(options.callsign)),
          decoder_(head_.size() + frame_bytes_max),
          line_(loop, place, baud_.value_or(baud_default)),
          settings_timer_(loop) {}

    void start(FrameHandler on_frame) override {
        on_frame_ = std::move(on_frame);
        line_.start([this] { send_settings(); }, [this](ByteView bytes) { hear(bytes); });
    }

    [[nodiscard]] std::string fault() const override { return line_.fault(); }

    [[nodiscard]] ModemLimits limits() const override {
        return {.full_frame = time_on_air(frame_bytes_max) + kiss_tick,
                .notice = time_on_line(frame_bytes_max),
                .patience = patience * slowdown_};
    }

    [[nodiscard]] WallTime handover(WallTime start, ByteView frame) const override {
        return start - time_on_line(frame.size());
    }

    bool send(WallTime /*start*/, ByteView frame) override {
        Bytes body = head_;
        body.insert(body.end(), frame.begin(), frame.end());
        return line_.write(kiss_encode(KissCommand::data, body));
    }

private:
    // Both leave out stuffing and escapes. A frame that seems late is harmless up to a point; one that seems
    // early pushes the whole mesh's time on.
    [[nodiscard]] WallDuration time_on_air(std::size_t frame_bytes) const {
        return key_up_ + time_of(CHAR_BIT * (head_.size() + frame_bytes + check_bytes), bit_rate_);
    }
    [[nodiscard]] WallDuration time_on_line(std::size_t frame_bytes) const {
        return baud_ ? time_of(line_bits_per_byte * (head_.size() + frame_bytes + line_extra_bytes), *baud_)
                     : WallDuration{};
    }

    // The slots say when to send, so the modem must neither listen first nor wait.
    void send_settings() {
        const auto set = [this](KissCommand command, auto value) {
            line_.write(kiss_encode(command, std::array{static_cast<std::uint8_t>(value)}));
        };
        set(KissCommand::tx_delay, (key_up_ + kiss_tick - 1ms) / kiss_tick);
        set(KissCommand::persistence, std::numeric_limits<std::uint8_t>::max());
        set(KissCommand::slot_time, 0);
        set(KissCommand::tx_tail, 1);
        set(KissCommand::full_duplex, 1);
        settings_timer_.expires_after(settings_period);
        settings_timer_.async_wait([this](boost::system::error_code cancelled) {
            if (!cancelled) {
                send_settings();
            }
        });
    }

    void hear(ByteView bytes) {
        const WallTime came = WallClock::now();
        decoder_.feed(bytes, [&](ByteView body) {
            if (body.size() > head_.size()) {
                const ByteView frame = body.subspan(head_.size());
                on_frame_(came - time_on_line(frame.size()) - time_on_air(frame.size()), frame);
            }
        });
    }

    unsigned bit_rate_;
    std::chrono::milliseconds key_up_;
    std::optional<unsigned> baud_;  // nothing where the line takes no time, as over USB
    int slowdown_;
    Bytes head_;
    KissDecoder decoder_;
    ModemLine line_;
    boost::asio::steady_timer settings_timer_;
    FrameHandler on_frame_;
};

}  // namespace

std::unique_ptr<Modem> open_kiss_modem(boost::asio::io_context& loop, const std::string& place,
                                       const ModemOptions& options, int slowdown) {
    if (options.bit_rate.value_or(0) == 0) {
        throw InputError("a KISS modem needs --bit-rate: its bits a second on the air, such as 9600");
    }
    return std::make_unique<KissModem>(loop, place, options, slowdown);
}

}  // namespace emberline

#include "modem/kiss_modem.h"

#include <boost/asio/io_context.hpp>
#include <boost/endian/conversion.hpp>
#include <cmath>

#include "core/base/require.h"
#include "core/port/radio.h"
#include "modem/kiss.h"
#include "modem/modem_line.h"
#include "modem/radio_profile.h"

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

// MeshCore's SetRadio.
Bytes meshcore_tuning(double frequency_mhz, unsigned bandwidth_hz) {
    constexpr std::uint8_t set_radio = 0x09;
    Bytes body{set_radio, 0, 0, 0, 0, 0, 0, 0, 0, lora_spreading_factor, lora_coding_rate};
    boost::endian::store_little_u32(&body[1], static_cast<std::uint32_t>(std::llround(frequency_mhz * 1e6)));
    boost::endian::store_little_u32(&body[1 + sizeof(std::uint32_t)], bandwidth_hz);
    return body;
}

class KissModem final : public Modem {
public:
    KissModem(boost::asio::io_context& loop, const std::string& place, const ModemOptions& options,
              int slowdown, Bytes tuning)
        : tuning_(std::move(tuning)),
          bit_rate_(options.bit_rate.value()),
          key_up_(options.key_up_ms.value()),
          baud_(options.baud),
          slowdown_(slowdown),
          head_(options.callsign.empty() ? Bytes{} : ax25_head(options.callsign)),
          decoder_(head_.size() + frame_bytes_max),
          line_(loop, place, baud_.value_or(baud_default)),
          settings_timer_(loop) {}

    void use_count(const std::function<std::uint64_t()>& frames_opened) override { count_ = frames_opened; }

    void start(FrameHandler on_frame) override {
        on_frame_ = std::move(on_frame);
        line_.start(
            [this] {
                counted_ = count_();
                send_settings();
            },
            [this](ByteView bytes) { hear(bytes); });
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

    bool send(WallTime start, ByteView frame) override {
        sends_until_ = start + limits().full_frame;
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
        // Tuning may spoil a frame, so a modem that is at work is left alone.
        const std::uint64_t count = count_();
        if (!tuning_.empty() && std::exchange(counted_, count) == count && WallClock::now() >= sends_until_) {
            line_.write(kiss_encode(KissCommand::set_hardware, tuning_));
        }
        // LoRa's key-up is its preamble, which follows any delay.
        set(KissCommand::tx_delay, tuning_.empty() ? (key_up_ + kiss_tick - 1ms) / kiss_tick : 0);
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
            ++frames_heard_;
            if (body.size() > head_.size()) {
                const ByteView frame = body.subspan(head_.size());
                on_frame_(came - time_on_line(frame.size()) - time_on_air(frame.size()), frame);
            }
        });
    }

    Bytes tuning_;  // empty if the modem keeps its own channel
    std::uint64_t frames_heard_ = 0;
    std::function<std::uint64_t()> count_ = [this] { return frames_heard_; };
    std::uint64_t counted_ = 0;  // when the settings were last sent
    WallTime sends_until_;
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
                                       ModemOptions options, int slowdown) {
    const RadioProfile profile = options.profile.empty() ? RadioProfile{.key_up_ms = key_up_ms_default}
                                                         : radio_profile(options.profile);
    const bool is_lora = profile.lora_bandwidth_hz > 0;
    if (is_lora != options.frequency_mhz.has_value()) {
        throw InputError("a MeshCore profile and --frequency go together");
    }
    if (!options.profile.empty() && is_lora != options.callsign.empty()) {
        throw InputError(is_lora ? "a LoRa frame has no room for a --callsign"
                                 : "Dire Wolf needs a --callsign");
    }
    options.bit_rate = options.bit_rate.value_or(profile.bit_rate);
    options.key_up_ms = options.key_up_ms.value_or(profile.key_up_ms);
    if (options.bit_rate == 0U) {
        throw InputError(
            "a KISS modem needs --bit-rate: its bits a second on the air, such as 9600; or a --profile");
    }
    return std::make_unique<KissModem>(
        loop, place, options, slowdown,
        is_lora ? meshcore_tuning(options.frequency_mhz.value(), profile.lora_bandwidth_hz) : Bytes{});
}

}  // namespace emberline

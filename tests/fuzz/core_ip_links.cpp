// The input spoils the packets between two whole nodes. One
// that no longer parses must end its stream, and nothing else. One that does may be a lie that stops a node
// at an invariant, since holders of the key are trusted, but it must never corrupt memory or hang.
#include <deque>
#include <utility>

#include "core/base/require.h"
#include "core/ip/packet.h"
#include "core/node.h"
#include "core/service/proof/authority.h"
#include "core/support/memory_disk.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr MeshKey key{1, 2, 3};
constexpr Duration run_time = 16s;
constexpr Duration command_gap = 300ms;
// The link comes late, so that checkpoints and refill cross it too.
constexpr Instant linked_from{7s};

NodeConfig config_of(NodeId id) {
    const CredentialIssuer issuer{{}, {{NodeId{1}, Role::console}, {NodeId{2}, Role::relay}}};
    return {.id = id,
            .role = id == NodeId{1} ? Role::console : Role::relay,
            .key = key,
            .credentials = issuer.credentials_for(id),
            .founders = {{NodeId{1}, BootId{1}}}};
}

struct Host {
    explicit Host(const NodeConfig& config)
        : node(config, {founding_records(config)}, disk, Seed{static_cast<std::uint64_t>(config.id)}, {},
               make_transport, IpLinks::on) {}

    MemoryDisk disk;
    Node node;
};

class SpoiltLink {
public:
    explicit SpoiltLink(ByteView input) : input_(input), spared_(input_.bits(7)) {
        hosts_.emplace_back(config_of(NodeId{1}));
        hosts_.emplace_back(config_of(NodeId{2}));
    }

    void run() {
        for (Instant next_command = now_; now_ < Instant{run_time};) {
            const auto deadline = [&](const Host& host) {
                return host.node.next_deadline().value_or(next_command);
            };
            const std::size_t due = deadline(hosts_[0]) <= deadline(hosts_[1]) ? 0 : 1;
            now_ = std::max(now_ + 1us, std::min(deadline(hosts_[due]), next_command));
            if (now_ >= next_command) {
                next_command += command_gap;
                hosts_[0].node.submit(now_, {.payload = Bytes(200, 7), .targets = {NodeId{2}}});
                finish_event(0);
                reopen();
            }
            hosts_[due].node.on_timer(now_);
            finish_event(due);
            for (; !flying_.empty(); flying_.pop_front()) {
                deliver(flying_.front().first, flying_.front().second);
            }
        }
    }

    [[nodiscard]] bool has_lied() const { return lied_; }

private:
    void finish_event(std::size_t at) {
        for (bool again = true; again;) {
            Effects effects = hosts_[at].node.take_effects();
            for (auto& [stream, packet] : effects.streams.packets) {
                flying_.emplace_back(1 - at, std::move(packet));
            }
            is_open_ = is_open_ && effects.streams.ended.empty();
            again = effects.write.has_value();
            if (effects.write) {
                hosts_[at].disk.save(*effects.write);
                hosts_[at].node.on_durable(now_, effects.write->id);
            }
        }
    }

    void reopen() {
        if (is_open_ || now_ < linked_from) {
            return;
        }
        const ip::StreamId old =
            std::exchange(stream_, ip::StreamId{static_cast<std::uint64_t>(stream_) + 1});
        flying_.clear();
        is_open_ = true;
        for (const std::size_t at : {0U, 1U}) {
            hosts_[at].node.on_stream_closed(now_, old);
            hosts_[at].node.on_stream_opened(now_, stream_,
                                             {at == 0 ? NodeId{2} : NodeId{1}, 0, key, at == 0});
            finish_event(at);
        }
    }

    void deliver(std::size_t to, Bytes packet) {
        if (!is_open_) {
            return;
        }
        if (input_.bits_left() > 0 && spared_-- == 0) {
            spared_ = input_.bits(4);
            overwrite(packet);
            lied_ = lied_ || ip::decode_packet(packet);
        }
        hosts_[to].node.on_packet(now_, stream_, packet);
        finish_event(to);
        require(!is_open_ || ip::decode_packet(packet), "a malformed packet ends its stream");
    }

    void overwrite(Bytes& bytes) {
        if (input_.bits(3) == 0) {
            bytes.resize(1 + input_.bits(10));
        }
        std::size_t at = input_.bits(input_.flag() ? 7 : 13);
        for (const std::uint8_t flips : input_.raw(input_.bits(3))) {
            bytes[at++ % bytes.size()] ^= flips;
        }
    }

    BitReader input_;
    std::uint64_t spared_;  // packets to leave alone before the next is spoilt
    Instant now_;
    std::deque<Host> hosts_;
    std::deque<std::pair<std::size_t, Bytes>> flying_;
    ip::StreamId stream_{};
    bool is_open_ = false;
    bool lied_ = false;
};

}  // namespace
}  // namespace emberline

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    emberline::SpoiltLink link({data, size});
    try {
        link.run();
    } catch (const emberline::BrokenInvariant&) {
        if (!link.has_lied()) {
            throw;
        }
    }
    return 0;
}

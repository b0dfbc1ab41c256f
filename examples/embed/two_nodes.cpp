// Drives the core with a clock and a radio of its own: here a counter and a perfect wire. A console sends a
// command, both it and a relay deliver it, and then both restart from their disks and do so again.
//
//     printf 'id,role\n1,console\n2,relay\n' > roster.csv
//     emberline provision roster.csv --out bundles
//     two_nodes bundles data
#include <emberline/bundle/data_folder.h>
#include <emberline/bundle/secrets.h>
#include <emberline/core/node.h>

#include <iostream>

namespace {

using namespace emberline;
using namespace std::chrono_literals;
using std::filesystem::path;

constexpr Duration clock_step = 20us;  // a node that is woken 60 us late gives up its slot
constexpr Duration patience = 5min;

// A founder's first start moves its entry from the bundle to the disk.
Recovered recover(DataFolder& folder) {
    folder.install();
    return folder.store.recover();
}

class Device {
public:
    Device(const path& bundle, const path& data, Instant now)
        : folder_(bundle, data),
          node_(folder_.bundle.config, recover(folder_), folder_.store, Seed{fresh_number()}, now) {}

    Node& node() { return node_; }
    [[nodiscard]] const std::string& last_delivered() const { return last_delivered_; }

    void step(Instant now, Device& neighbour) {
        if (on_air_ && now >= on_air_->at + air_time(on_air_->frame.size())) {
            neighbour.node_.on_frame(now, {.started = on_air_->at, .signal_db = 30, .frame = on_air_->frame});
            on_air_.reset();
            neighbour.carry_out_effects(now);
        }
        if (const std::optional<Instant> deadline = node_.next_deadline(); deadline && now >= *deadline) {
            node_.on_timer(now);
        }
        carry_out_effects(now);
    }

private:
    void carry_out_effects(Instant now) {
        const Effects effects = node_.take_effects();
        if (effects.send) {
            on_air_ = effects.send->transmission;
        }
        if (effects.delivered) {
            deliver(*effects.delivered);
        }
        if (effects.write) {
            // A real device writes on another thread, and tells the node of a failure with on_write_failed().
            folder_.store.write(*effects.write);
            node_.on_durable(now, effects.write->id);
            carry_out_effects(now);
        }
    }

    void deliver(IndexRange range) {
        for (LogIndex index = range.first; index <= range.last; ++index) {
            const Bytes payload = node_.entry(index).value().payload;
            last_delivered_.assign(payload.begin(), payload.end());
            std::cout << "node " << static_cast<unsigned>(folder_.bundle.config.id) << " delivers " << index
                      << ": " << last_delivered_ << '\n';
        }
    }

    DataFolder folder_;
    Node node_;
    std::optional<Transmission> on_air_;
    std::string last_delivered_;
};

bool boot_and_send(const path& bundles, const path& data, std::string_view command) {
    const Instant start{};
    Device console{bundles / "1", data / "1", start};
    Device relay{bundles / "2", data / "2", start};
    console.node().submit(start, {.payload = {command.begin(), command.end()}, .expiry = std::nullopt});
    for (Instant now = start; now < start + patience; now += clock_step) {
        console.step(now, relay);
        relay.step(now, console);
        if (console.last_delivered() == command && relay.last_delivered() == command) {
            return true;
        }
    }
    std::cerr << "the command was not delivered\n";
    return false;
}

}  // namespace

int main(int argc, char** argv) {
    if (argc != 3) {
        std::cerr << "usage: two_nodes BUNDLES DATA\n";
        return 2;
    }
    return boot_and_send(argv[1], argv[2], "close gate 7") && boot_and_send(argv[1], argv[2], "open gate 7")
               ? 0
               : 1;
}

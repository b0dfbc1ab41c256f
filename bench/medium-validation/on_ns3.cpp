// Plays the trials on ns-3's IEEE 802.15.4 radio, without its MAC, which Emberline does not have either.
#include <ns3/constant-position-mobility-model.h>
#include <ns3/lr-wpan-error-model.h>
#include <ns3/lr-wpan-phy.h>
#include <ns3/lr-wpan-spectrum-value-helper.h>
#include <ns3/packet.h>
#include <ns3/propagation-loss-model.h>
#include <ns3/simulator.h>
#include <ns3/single-model-spectrum-channel.h>
#include <ns3/spectrum-value.h>

#include <deque>

#include "trials.h"

namespace {

using namespace ns3;

constexpr std::uint32_t phy_header_bytes = 6;
constexpr std::uint32_t default_channel = 11;
constexpr std::int64_t turnaround_us = 192;
constexpr std::int64_t sensing_us = 128;
constexpr double disc_signal_db = 30;  // any power well over the noise gives the same results
constexpr double unheard_db = -100;

class Radio {
public:
    explicit Radio(const Ptr<SpectrumChannel>& channel) {
        phy_->SetMobility(place);
        phy_->SetErrorModel(CreateObject<LrWpanErrorModel>());
        phy_->SetChannel(channel);
        channel->AddRx(phy_);
        phy_->SetPlmeCcaConfirmCallback(MakeCallback(&Radio::on_sensed, this));
        phy_->SetPdDataConfirmCallback(MakeCallback(&Radio::on_sent, this));
        phy_->SetPdDataIndicationCallback(MakeCallback(&Radio::on_received, this));
        listen();
    }

    void sense() { phy_->PlmeCcaRequest(); }
    // Switching off first ends a reception under way: ns-3.37 crashes if one ends during the turn.
    void turn_to_send() {
        phy_->PlmeSetTRXStateRequest(IEEE_802_15_4_PHY_FORCE_TRX_OFF);
        phy_->PlmeSetTRXStateRequest(IEEE_802_15_4_PHY_TX_ON);
        Simulator::Schedule(MicroSeconds(turnaround_us), &Radio::send, this);
    }

    Ptr<MobilityModel> place = CreateObject<ConstantPositionMobilityModel>();
    trials::Result count;

private:
    void listen() { phy_->PlmeSetTRXStateRequest(IEEE_802_15_4_PHY_RX_ON); }
    void on_sensed(LrWpanPhyEnumeration carrier) {
        if (carrier == IEEE_802_15_4_PHY_IDLE) {
            turn_to_send();
        }
    }
    void send() {
        constexpr std::uint32_t bytes = trials::air_bytes - phy_header_bytes;
        phy_->PdDataRequest(bytes, Create<Packet>(bytes));
    }
    void on_sent(LrWpanPhyEnumeration status) {
        count.sent += status == IEEE_802_15_4_PHY_SUCCESS ? 1 : 0;
        // The radio leaves its sending state only after this call returns.
        Simulator::ScheduleNow(&Radio::listen, this);
    }
    void on_received(std::uint32_t /*bytes*/, Ptr<Packet> /*frame*/, std::uint8_t /*quality*/) {
        ++count.received;
    }

    Ptr<LrWpanPhy> phy_ = CreateObject<LrWpanPhy>();
};

// How far the default transmit power of 0 dBm lies over the default noise.
double link_budget_db() {
    LrWpanSpectrumValueHelper spectra;
    const auto power = [](const Ptr<SpectrumValue>& density) {
        return LrWpanSpectrumValueHelper::TotalAvgPower(density, default_channel);
    };
    return 10 * std::log10(power(spectra.CreateTxPowerSpectralDensity(0, default_channel)) /
                           power(spectra.CreateNoisePowerSpectralDensity(default_channel)));
}

double signal_db(const trials::Trial& trial, std::size_t low, std::size_t high) {
    if (trial.east_m.empty()) {
        return low == 0 ? trial.signal_db[high - 1] : unheard_db;
    }
    return std::abs(trial.east_m[low] - trial.east_m[high]) <= trials::range_m ? disc_signal_db : unheard_db;
}

trials::Result play(const trials::Trial& trial) {
    const auto channel = CreateObject<SingleModelSpectrumChannel>();
    const auto losses = CreateObject<MatrixPropagationLossModel>();
    channel->AddPropagationLossModel(losses);
    std::deque<Radio> radios;
    for (std::size_t high = 0; high < trial.stations(); ++high) {
        radios.emplace_back(channel);
        for (std::size_t low = 0; low < high; ++low) {
            losses->SetLoss(radios[low].place, radios[high].place,
                            link_budget_db() - signal_db(trial, low, high));
        }
    }
    for (const trials::Attempt& attempt : trial.attempts) {
        const std::int64_t lead_us = turnaround_us + (trial.senses ? sensing_us : 0);
        Simulator::Schedule(MicroSeconds(attempt.at_us - lead_us),
                            trial.senses ? &Radio::sense : &Radio::turn_to_send, &radios[attempt.station]);
    }
    Simulator::Run();
    Simulator::Destroy();

    trials::Result result{0, radios.front().count.received};
    for (const Radio& radio : radios) {
        result.sent += radio.count.sent;
    }
    return result;
}

}  // namespace

int main() {
    trials::print_all(play);
}

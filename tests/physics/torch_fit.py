"""Fits a small network."""

import sys

import torch

torch.manual_seed(int(sys.argv[1]))
inputs = torch.randn(2048, 64)
targets = inputs.sin().sum(1, keepdim=True)
model = torch.nn.Sequential(torch.nn.Linear(64, 256), torch.nn.Tanh(), torch.nn.Linear(256, 1))
optimiser = torch.optim.SGD(model.parameters(), lr=0.01)
for _ in range(1000):
    optimiser.zero_grad()
    loss = (model(inputs) - targets).square().mean()
    loss.backward()
    optimiser.step()
print(loss.item())
